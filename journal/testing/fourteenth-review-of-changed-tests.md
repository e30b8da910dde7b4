# Changed tests, from 518eafaf to a968b8e2

The reviewer is a model that wrote none of the changes. It read each existing test, fixture, scenario, ceiling and audit check that changed. It ran no test, so the counts are the authors'.
The checker, `scenarios/` and `tools/safeguards.toml` are unchanged. No test lost its seed, and two gained a second.

## Weaker, and not kept

**No expected failure keeps what these checked.**

| Check | Change |
|---|---|
| The two twins of `ten_under_a_liar…` | They are replaced by rides at 21 m/s through a tunnel of 20 s. No test now runs the sound rides at 80 m/s, or at 95 m/s with a restart. `SharedJumpTest.OpenARide…` shows the cost to the first in a unit test |
| `AnchoredTwins.TenUnderALiar…` | It has the long tunnel, since it needs moved fixes. The short one no longer runs with anchors |
| `Datum.PlainHeightsCostNoBytes` | The datum is still empty, but its section costs a byte |
| `Bulletins.ASignerWhoseClock…` | It requires a failure in three runs, where one was an expected failure. But on a machine with a synchronised clock it requires success, so each machine tests one case |
| `Bulletins.OneThatIsDatedAhead…` | It deletes `bulletin.ahead` between its cases. Without that, the signer now fails on purpose |
| `VouchedPool.HasOnlyTheLevels…` | A stray of 5 m gives a level of 45 m, where it gave 40 m |
| The audit's `status_agrees`, `restart_at_a_new_epoch` and `nmea_tells_of_a_pause` | They accept a rounded bound over 1 km, take no silence within a segment for a restart, and accept an undated sentence. The old rules [failed sound runs](../bugs/audit-four-faults-of-its-own.md). The last change has no test |

## Weaker, with the old assertion as an expected failure

| Test | Was | Must hold now |
|---|---|---|
| `Velocity.IsFoundAfterAStep`, at 100 m/s | 95% available | 80% |
| `SleepingCluster.KeepsItsFixesThroughAFade…` | 100% available | 98% |
| `SoundBound.StaysNarrow…` | A sound rate of 53% | 52% |
| `Open.FiveRiders…` | 20% good | 19% |
| `MotionGate.ASprint…` | A constant 110 m/s is followed | That only if the reading ever changes |

## As strict, or stricter

| Change | Verdict |
|---|---|
| Both `open/ten_under_a_liar…` are regressions | Stricter: the same workloads allow no breach. The ceilings of 48 and 330 belong to new workloads |
| Expected failures of `Tunnel`, `Guests`, `LikelyError`, `MotionGate`, `Replayed`, `Datum` and `AddressBook` pass | Stricter, with the same limits |
| `Reconcile.ADeviceKeepsItsKeys…` passes | Stricter in its assertions, with an easier input. The old fixture also deleted the device's own secrets, which an operator's restore does not |
| `Open.DopplerShiftsAreTrue…` and `LossyLink.Leaves…` | As strict. Their expected failures passed by chance, and now take the worse of two seeds. The second's floor of 75% holds for its first seed, but its comment says that others give 73% |
| `VouchedPool.WidensOnce…` | As safe: the creep beyond the level's growth has the old limit of 50 m, now at 0.1 m/s too. The credit need no longer end |
| `AddressBook.TriesEachAddress…` | Its unlisted source has another port. The old input asserted a bug, and a new test requires the opposite of it |
| `Watch`, `Datagrams.AReaderThatStalls…` and `tools/test_install.sh` | Stricter, with more cases |
| The runner and the field bench | Stricter: they record a device's last syncs, and multicasts after a revocation |
| `Wire.ADatum…` and the other fixtures | As strict: new types, and new arguments with the old defaults |

## Earlier changes, from ef1c6463 to 518eafaf

| Change | Verdict |
|---|---|
| `revocation_test` | Stricter on what `reconcile` grants. **Weaker** for a device with a disputed list, which may be left without keys. One such case passes since c78390af, but the exemption stays |
| `Floors` in `content_test` | **Weaker, and kept in part.** Four heights that had a floor's name must now have none. The expected failure keeps the return to the low floor, and asks at 4.4 m in place of 4.8 m |
| `census_test` | Reversed, since [one late datagram must exclude no witness](../bugs/crowd-10-replays-strike-witnesses-off.md). That is stricter for bounds. Exclusion on a wholly late link may take eight epochs in place of one, and **the old limit is not kept** |
| `late_spells_test` | The assertions on `excludes_for_window` are deleted for the same reason, and one test with them. Those on `excludes_now` stay |
| `latecomers_test` is deleted | `unlisted_test` is stricter on the unlisted fifth. **The limits of 9 to 39 epochs are not kept.** The expected failure of three seconds was lost and is restored, at 60 epochs where it had nine |
| `pulse_test` is deleted | The code that it tested is deleted too |
| The checker's `provenance.cpp` | **Weaker by option:** a machine named by `--emptied` owes its log only from its return. A sender on no machine then has the same excuse. Stricter for a device that forges only bulletins |
| `tools/audit/claims.py` | **Weaker:** it drops a revoked device's claims of witnesses, which a test covers. In the new runs of daemons started by hand it also skips `time` and `guest_time`, and relies on `wire_deadline_is_true` |
| `reacquire_test` | Weaker, and kept: five lone cases count availability by the sound bound, with each old assertion as an expected failure |

# Verdicts on the leads of `ledger`, `apps` and `crowd`

These three testers, all models, left leads that they had no time for. A model judged each by reading the code. None was run unless its row names a test.

## `ledger`

| Lead | Verdict |
|---|---|
| With distances alone, a device pools the grids of peers that have just lost samples | Real, and not mended: `choose_grids` still drops doubted grids only for guests. The tester's errors were inside their bounds, at too high a `confidence` |
| The geoid is read on the device's thread | [Mended](../bugs/ledger-lead-geoid-on-the-devices-thread.md) |
| A ZDA in the future after a stall at the start | Gone with [its cause](../bugs/ledger-02-client-gives-up-future-epochs.md), since the port gets only lines whose deadlines are placed |
| Daemons stay `overloaded` on stalled disks | The cause of [find 04](../bugs/ledger-04-slow-disk-keeps-a-device-overloaded.md), which is mended |
| Syncs that hang give no problem in the status | [Mended](../bugs/ledger-lead-hanging-sync-is-no-problem.md) |
| Syncs of 750 ms lose three fixes at each new segment | Not traced |
| A fix 575 ms before its window ends, after a backlog | Not traced |
| Two equal steps of the wall clock pass for lost samples | Real. The tester `commuter` showed the same cause with a slew, as its find 04 |

## `apps`

| Lead | Verdict |
|---|---|
| A `position` line at 0/0 gives a bound of 5,968 km | No fault: the bound is true, and ends with the line |
| A pressure in hPa passes in silence | [Mended](../bugs/inputs-09-hectopascals-pass-in-silence.md) |
| A daemon that ends sends the next ZDA early | Mended: `Publishing.NmeaPortThatEndsDatesNoEpochThatIsYetToCome` |
| A stalled consumer of `canopy watch` finds old fixes | Real. The tester `plumber` showed it, as its find 08 |
| A coarse position on a weak signal | Not traced |
| A stump hides the last `position` line | [Mended](../bugs/apps-lead-stump-hides-the-position.md) |
| A restart on a held pipe may begin inside a sample | Not traced. A stream has no mark of where a sample begins |
| One loss behind buffers of 512 ms | [Mended](../bugs/apps-lead-loss-behind-long-buffers.md) |

## `crowd`

| Lead | Verdict |
|---|---|
| No status names two daemons with one id | Real, and not mended. The neighbour's wide bound is true |
| Ids from 4,294,967,168 get no alias | Real, and not mended: `alias_of` takes them for cells |
| A member that says "no multicast" is served whatever its rank | Real, and limited to half of the budget and the places. Peers beyond the draw count as wrong, so it costs width and not truth |
| A member that states `partners = 1` takes much of a thin link | Real, and not mended: `extra_ranging_load` believes it |
| Old beacons of two ids in turn widen a bound for over a minute | Real, and not mended: the minute is counted for each id |
| Replays against a wide repeater's five; forwarded beacons; another network's beacons; one slow start; 66 of 60 kbit/s after a fall of the MTU | Not traced |

## Overload

One loop is left, by reading. A device that sheds fine bounds, signal or peers has wider bounds. `DutyCycle` answers a bound over 75 m, or a missing fix, with whole windows, which cost more CPU.
Only the shedding of the window's first 0.26 s works against that. No remedy was built, since it can be judged only on idle cores.

# Verdicts on the leads of `ledger`, `apps` and `crowd`

These three testers, all models, left leads that they had no time for. A model judged each by reading the code. None was run unless its row says so, or names a test.

## `ledger`

| Lead | Verdict |
|---|---|
| With distances alone, a device pools the grids of peers that have just lost samples | Real, and not mended: `choose_grids` still drops doubted grids only for guests. The tester's errors were inside their bounds, at too high a `confidence` |
| The geoid is read on the device's thread | [Mended](../bugs/ledger-lead-geoid-on-the-devices-thread.md) |
| A ZDA in the future after a stall at the start | Gone with [its cause](../bugs/ledger-02-client-gives-up-future-epochs.md), since the port gets only lines whose deadlines are placed |
| Daemons stay `overloaded` on stalled disks | The cause of [find 04](../bugs/ledger-04-slow-disk-keeps-a-device-overloaded.md), which is mended |
| Syncs that hang give no problem in the status | [Mended](../bugs/ledger-lead-hanging-sync-is-no-problem.md) |
| Syncs of 750 ms lose three fixes at each new segment | Real, and not mended. `FolderDisk::create` syncs the folder before the segment's first grid, which then waits for two syncs. At 750 ms a second has no idle time to move one into |
| A fix 575 ms before its window ends, after a backlog | Not seen again. On twelve seeds of `LiveHost`, backlogs of 0.3 to 2 s grew and drained at random rates, and every fix came 98 ms or more after its window |
| Two equal steps of the wall clock pass for lost samples | Real. The tester `commuter` showed the same cause with a slew, which is [mended](../bugs/commuter-04-no-fixes-during-a-slew.md). Two true steps still cost fixes |

## `apps`

| Lead | Verdict |
|---|---|
| A `position` line at 0/0 gives a bound of 5,968 km | No fault: the bound is true, and ends with the line |
| A pressure in hPa passes in silence | [Mended](../bugs/inputs-09-hectopascals-pass-in-silence.md) |
| A daemon that ends sends the next ZDA early | Mended: `Publishing.NmeaPortThatEndsDatesNoEpochThatIsYetToCome` |
| A stalled consumer of `canopy watch` finds old fixes | [Mended](../bugs/plumber-08-watch-hands-on-stale-fixes.md) |
| A coarse position on a weak signal | No fault seen. In virtual time, four lone devices at 22 to 26 dB-Hz fixed within 5 s under limits of 300 m, 10 km and 100 km |
| A stump hides the last `position` line | [Mended](../bugs/apps-lead-stump-hides-the-position.md) |
| A restart on a held pipe may begin inside a sample | Real only behind a writer that splits samples, since the daemon reads whole pages or all that is there. A stream has no mark of where a sample begins, so it is not mended |
| One loss behind buffers of 512 ms | [Mended](../bugs/apps-lead-loss-behind-long-buffers.md) |

## `crowd`

| Lead | Verdict |
|---|---|
| No status names two daemons with one id | Real, and not mended. The neighbour's wide bound is true |
| Ids from 4,294,967,168 get no alias | Real, and not mended: `alias_of` takes them for cells |
| A member that says "no multicast" is served whatever its rank | Real, and limited to half of the budget and the places. Peers beyond the draw count as wrong, so it costs width and not truth |
| A member that states `partners = 1` takes much of a thin link | Real, and not mended: `extra_ranging_load` believes it, though [no longer for neighbours that are off](../bugs/sentry-05-long-list-peers-flicker-after-a-restart.md) |
| Old beacons of two ids in turn widen a bound for over a minute | Real, and not mended: the minute is counted for each id |
| Replays against a wide repeater's five | [Mended](../bugs/crowd-10-replays-strike-witnesses-off.md): lateness excludes none of the five |
| Fresh beacons that are forwarded from a crowded station | Real, and not mended. A crowd whose messages are all lost has the same inputs. It widens bounds, and narrows none |
| Another network's beacons | Real, and not mended: `AnotherNetwork.Open…`. Twelve devices beside 400 had 135% of 300 kbit/s, and beside 200 had 77%. To count unreadable beacons as a crowd would keep the budget by calling fewer cells, and so widen every bound. Cells under the network's own key would mend it, but part this release from the last |
| One slow start of a faint device with a clock 5 s off | Most likely [the known one](../bugs/audit-half-way-to-the-time.md), which takes a clock 3 to 8 s off |
| 66 of 60 kbit/s after a fall of the MTU | Cannot be judged, since its seed was not kept. The kernel drops an interface's IPv6 groups at a small MTU, and the tester suspected that its meter went on counting them |

## A faint device with 25 lines in 50 s

It was [seen once](reproducers-after-the-redesigns.md), on a crowded machine. Six virtual runs of that group, with the faint device's processor up to 150 times slower, all pooled within 11 s.
[Withheld answers](../bugs/pilot-01-hurried-daemon-throws-its-fixes-away.md) would explain a mute port, but not a lack of peers. It stays untraced.

## Overload

One loop is left, by reading. A device that sheds fine bounds, signal or peers has wider bounds. `DutyCycle` answers a bound over 75 m, or a missing fix, with whole windows, which cost more CPU.
Only the shedding of the window's first 0.26 s works against that. No remedy was built, since it can be judged only on idle cores.

[Withheld answers](../bugs/pilot-01-hurried-daemon-throws-its-fixes-away.md) were another part. `bench/sim/realtime/overload.py` ran before and after that fix, on eight cores of an idle AMD EPYC, beside a second such run.

| Devices | Runs | Good before | Good after | Missed before | Missed after |
|---|---|---|---|---|---|
| 360, beside 360 | 6 | 89 to 97% | 84 to 97% | 1.0 to 1.5% | 0.1 to 2.3% |
| 360, beside 480 | 3 | 63, 62, 74% | 90, 73, **0%** | 1.9, 6.4, 2.9% | 0.8, 1.1, **63%** |
| 480, beside 360 | 3 | 1, 1, 3% | 2, 2, **0%** | 30, 33, 25% | 27, 31, **69%** |

The two bold runs shared a seed and a minute, and had no fix at all. That seed then gave 84 to 97% three times at 360, so the sky was not the cause.

### With and without that fix, on one commit

Four runs at a time shared an AMD EPYC of 32 cores, with eight cores each, and 320 to 480 devices in venues of 40. The figures are of the runs with 360, from second 30 to 50.

| Series | The fix | Good | Missed | Rounds in which all four runs lost every fix |
|---|---|---|---|---|
| First: the builds by turns, on the same seeds | Without | 0, 17, 7, 46% | 35, 12, 15, 3% | 0 of 4 |
| | With | 0, 0, 0, 36% | 72, 67, 65, 7% | 3 of 4 |
| Second: one build with a switch, and a probe of the disk | Without | 19, 2, 8% | 14, 29, 17% | 0 of 3 |
| | With | 0, 1, 4% | 51, 26, 29% | 0 of 3 |
| Third: the same, in a mixed order on the same seeds | Without | 16, 0, 20, 3, 3% | 14, 31, 7, 19, 22% | 0 of 5 |
| | With | 0, 21, 35, 28, 35% | 37, 13, 7, 9, 7% | 0 of 5 |

In the second series the host withheld 55 and 11 s of CPU from the first two rounds with the fix, and in the third 14 s from the first. The disk's median sync took 1 to 13 ms throughout, and a run in memory did no better.

**The state without any fix is not one of CPU.** It took all four runs of a round, on separate cores, even that of 320 devices, which otherwise had 5 to 81% good. It began 10 to 30 s in. Its lines were `late`, `log_failing` and `no_grid`, which the ordinary overload hardly has.
That points to something that they share, such as the disk or the clock, which the first series did not measure.
In virtual time, syncs of 0.3 to 4 s among 16 slow devices gave the same outputs with and without the fix: `log_failing`, no `late`, and fixes again at once. So slow syncs alone are not that state.

**The fix does not make the ordinary overload worse.** In the four pairs of the third series from which little CPU was withheld, it gave 21 to 35% good for 0 to 20%.

**It is neither shown to cause that state nor cleared of it.** The state took 3 of 12 rounds with the fix and none of 12 without. But all three were on one machine, where the runs with the fix always came second, so a fault that came every other minute would look the same. Eight rounds with the fix on two other machines did not show it.
The fix stays, since without it a daemon that is held up gives no fix at all.

The ordinary overload is unchanged: at this load most of the first 20 s are silent, and then most bounds are wide.

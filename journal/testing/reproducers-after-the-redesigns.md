# The known bugs' reproducers, after the redesigns

Time, sensor lines, key lists and the repeater test were redesigned after b367a66. A tester, a model, then ran the 104 scripts that reproduce the bugs of 1bf3a5d, and
the 16 cases of b367a66. The commit was **5224f79e**. Each script had its own network namespace. The machine's load was 50 to 140 on 32 cores, and real-time scripts ran three at once on two or three shared cores.

| Result | Scripts | Their controls | Cases |
|---|---|---|---|
| Passed as written | 95 | 71 | 14 |
| Passed when adapted | 5 | 4 | |
| Cannot judge | 3 | | |
| Failed once, and passed later | 1: `device/10` | 1: `reader/03` | |
| Failed, known to be open | | | 2: `long_line`, `client_isolation` |
| Not run | 0 | 28 | 0 |

The case `absent_peers` passes, with 108 of 108 messages. The controls that were not run are `bounds/03, 07, 09, 12, 14`, `clients/04, 15`, `device/04, 09, 11`, `known/01` to `03`,
`operator/18`, `reader/08, 09`, `record/01` to `09`, `specs/01, 02` and `stress/01`.

On the later **57ee2387**, 24 scripts ran again and passed: `bounds/01, 02, 03, 06, 07, 08, 13`, `device/03, 04, 11`, `files/01, 02, 04, 09, 15`, `known/01` to `03`, `operator/01, 07, 08`,
`record/03` (adapted), `record/05` and `stress/03`. So did four cases, and `long_line` still failed.

## The two failures

**The control of `reader/03` is not explained.** A faint device with a right clock and a time limit of 2.5 s, on multicast without a list, gave 1 fix of 30 and only 25 lines in 50 s. Its status showed five neighbours,
no peers and no problem. The five strong devices had all their fixes. Side by side afterwards, b367a66 gave 24 fixes, 5224f79e 30 and 57ee2387 29. That does not clear it: the cause was not traced, and the run's folder is gone.

**`device/10` was probably short of CPU.** It gave no fix in 50 s, and the status said `overloaded`. Minutes later b367a66 gave 39. Side by side at a load of 140, 5224f79e gave 7 and b367a66 6. A virtual run
of one device with Galileo and BeiDou gave 20 fixes on both. The release b367a66 was never seen to give none.

Three runs could not judge at first, and count as passed above. In `record/09`, only 2 of 16 daemons had a fix before the ride. Alone on three cores, 15 had, on this commit and on b367a66.
The control of `clients/14` had too few fixes. On 57ee2387, the recordings of `record/03` were not ready in time.

## Adapted scripts, and those that cannot judge

| Script | Change, or why it cannot judge | The project's test |
|---|---|---|
| `device/01` | `--sample-delay-s 0.1`, as in the manual's example | `LiveDaemon.FixesInEveryEpochFromBuffersOf64Ms…` |
| `device/05` | `--sample-delay-s 0.2` | `TimeSolver.AStepThatAFalseClockDated…`, with no real daemon |
| `device/13` | `--sample-delay-s 0.2` | `ArrivalClock.StallThatDrainsGentlyLosesNothing`, with no real daemon |
| `record/03` | Sensor lines are written live, with the boot, its time and `sent_is_local`. All eight devices pool, and 0 of 51 fixes are late | `OffsetStamps.SmallLossesThatAddUpMakeNoFixLate` |
| `clients/10` | `--sample-delay-s 0.2`, and a lag that begins after 8 s: see below | `Order.LateSamplesStayTheReason…`, `LiveHosts.StateNoLateDeadlineWhileTheSamplesGrowLater…`. None has a real daemon and `canopy watch` |
| `bounds/04` | Too few covered fixes, as at b367a66 | `clocks/reflection_fakes_a_subframe` and `…_a_word` |
| `operator/09` | A roll in the past is refused, as at b367a66 | `LinkKeys.AClockFromBeforeTheRoll…` |
| `specs/01` | Needs gpsd 3.26 | `Nmea.FixThatNoDilutionCanDescribeIsInvalid`, which runs no gpsd |

`record/02` passes both as written and with the new sensor lines. These tests were named from their bugs' entries and their titles, and were not run with their fixes taken out.

**With the option alone, `clients/10` passes but tests nothing.** Samples that are 0.7 s late from the start, under a stated 0.2 s, give fixes whose deadline is 0.5 s late, and the status says `time_wrong`. That is the manual's limit, and b367a66
does the same with the option. Without the option it gave `samples_late` from the wall clock, and that guard has gone. With a lag that begins after 8 s, the deadlines stay true, and `canopy watch` passes on 16 of 17 `samples_late`. The script allows one to be lost.

## Again, with every control

All 104 scripts, all 104 controls and the 16 cases ran on **77324c60**. The scripts and cases then ran on **0ea6c282**, but for `stress/03`. Each had its own network namespace, and the five adapted ones were adapted as above.
Up to 8, and then 13, ran at once on four cores, beside other work. The machine's load was 110 to 150 on 32 cores.

| First result | Scripts, 77324c60 | Controls | Cases | Scripts, 0ea6c282 | Cases |
|---|---|---|---|---|---|
| Passed | 100 | 102 | 16 | 99 | 16 |
| Cannot judge, as at b367a66 | 3 | 1: `specs/01` | | 3 | |
| Could not judge once | | | | 1: `clients/10` | |
| Failed | 1: `device/10` | 1: `device/10` | | | |

No bug came back. `long_line` and `client_isolation` now pass, and the control of `reader/03` gave 29 fixes of 30. `clients/10` got too few lines once, which was not traced. It passed on 77324c60, and twice more on 0ea6c282.

**`device/10` fails when it is starved, with or without its trigger.** Both failures gave no fix in 50 s, with `overloaded` and `nothing_found`. To test that cause, the script ran on one core beside busy loops:

| Busy loops | 0 | 1 | 3 | 5 | 8 | 12 |
|---|---|---|---|---|---|---|
| Fixes on 77324c60 | 43 | 43 | 43 | 43 | 41 | 0, with the same status |
| Fixes on b367a66 | 27, 28 | 19 | 0 | | | |

With a thirteenth of a core the device sheds its searches, as it is meant to, and says so. The failed runs' share of a core was not measured. Their neighbours had idle priority, but in sessions of their own,
which Linux's autogroups weigh equally whatever the priority. With those lowered, the script and its control gave 43 fixes each.

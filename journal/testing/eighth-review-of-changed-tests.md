# Changed tests, from ef1c6463 to 182d96dd

The reviewer is a model that wrote none of the changes. It read each change to an existing test, fixture, checker and world model, with those to the audit that [the last review](seventh-review-of-changed-tests.md) passed over.
No fault scenario has another seed, timing or workload, no ceiling rose, and `tools/safeguards.toml` is unchanged. The simulated world gained two functions that only read it.

## Weaker, and restored

| Change | What it let through | Now |
|---|---|---|
| The field bench's driver held a ranging request for up to 30 ms | It eased the workload after the audit had failed. The old driver was not wrong, since the manual allows one that drops | It drops again, and holds with `--hold` |
| `no_claim_is_false` allowed as many false claims of `witnesses` as revoked devices had made, true or false | Any other device's false claim, up to that number | Only those devices' later claims are left out, and none of the rest may be false |
| `status_names_are_listed` took any word in code type on the daemon's page | `hint` or `places` as a problem | Each field has its own list |
| The audit read `?` in any log as that device's id | A log that lost all its headers in a kill | Only a folder that the audit's `rot` has damaged |

The doctored audit has a case for the second and third. These mends have had no second reader.

**With the driver that drops, `anchors_hold_a_small_group` can fail.** It allows a median of 75 m. These runs of `field-anchors` have seed 52001 and two cores, where the audit asks for five.

| Devices | Driver | Median bound | Answers that said `overloaded` |
|---|---|---|---|
| All 21 | Drops | 99 m, and broken | 67 of 96 |
| All 21 | Holds | 81 m, and broken | 43 of 104 |
| The seven outside the station | Drops | 68 m | 9 of 289 |

No other promise broke in them. On seed 52002, with `rot` and a revocation added, the seven had 76 m, which fails too. The known issues have a row for such a driver.

## As strict, or stricter

| Change | Verdict |
|---|---|
| Two tests of `SurveyedReceiver` pin each outcome | Stricter than at the last review. Two wrong surveys give silence where they once gave a warning, which is the chosen design |
| `OpenTwin` takes two distances beyond ranging's reach for the same | The test was wrong: `World::can_range` gives no result at either. But equal distances had also loosely tied the peers to each other, whose reports are inputs too. It now compares every pair of peers, and all five twins pass |
| `SurveyedDaemon` takes a C/N0 | The default is the old 45 dB-Hz, and only a new test gives another |
| The restart on a wrong clock is an ordinary test | Stricter, with the same scenario and limit |
| `slow_device_is_silent_among_peers` and `budget_falls_for_some_of_a_group` are regressions | Stricter. Only their comments changed, and each now runs four ways with no breach allowed |
| `open/late_links_widen_the_bound_other_systems` is deleted | Stricter. Its regression's run with other systems has that seed and those settings, and is no longer skipped |
| The browser's wait goes on through a replaced element | The test was wrong. The condition must still come true in the same 60 s |
| `RollCall.…StartsSlowly…` became an expected failure | Its fix was taken back. It keeps its workload and limit, and has a ceiling and a row. The newcomer's expected failure beside it has no ceiling |
| `LoadShedder.GivesUpTheOwnPart…` has another trigger, and `GivesLongerTurns…` is deleted | Each follows its code. The first gained an assertion |
| `canopy check --emptied` counts lost grids as unverifiable | Only with that option, and it refuses a machine whose records begin with the run |
| `datagrams_late` allows a multicast its least delay | It is a figure of the runner, and changes no delivery |
| The doctored audit's NMEA omits wide fixes | As the daemon does, and a new check holds it to that |

On hand-started daemons the audit does not judge the claims `time` and `guest_time`, and `starve` spares the bench. Those runs are new, so nothing was lost, and their deadlines are held against the true clock.

## Known issues that named no test

| Row | Outcome |
|---|---|
| A crowd has left a group that has only beacons | `Open.EightByBeacons…`: no bound within 250 m, against over 90% with a list |
| A late start without GPS | `Open.LoneDevicesWithoutGps…`. At 30 to 35 dB-Hz, none of three had a fix in 40 s with Galileo, BeiDou or both, where GPS alone takes 4 s |
| Small losses of samples | [An expected failure](../bugs/time-06-small-losses-and-finding-time.md) |
| A ride of one window | [An expected failure, and a new wrong answer](../bugs/false-velocity-after-a-ride-of-one-second.md) |
| A step of the oscillator | [The recorded case has gone, and a commoner one](../bugs/a-straddled-bit-reads-as-doppler.md) has an expected failure |
| A bulletin at 30 kbit/s | `ThinnestLink.Open…`: 9 of 22 who wait still lack it after 40 s |
| [A weak rider](../bugs/a-weak-rider-takes-its-platforms-velocity.md), and [a faint group's ride](../bugs/search-07-faint-witnesses-after-a-ride.md) | Neither reproduces, and both rows are removed |
| A newer bulletin with a shorter life | The chosen design, which `Shelves.AnOlderItemThatOutlives…` requires |
| A climb of 30 m/s, the kernel's reports of groups, and a faint device seen once without peers | No test. The virtual world has no lift and no kernel, and the third has no method |

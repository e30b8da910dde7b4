# Changed tests, from ef1c6463 to a144a07f

By the tester `assessor`, a model that wrote none of the changes. It read every hunk that removes or changes a line of a test or tool, and the checker's whole diff. `scenarios/` only gains `metro.toml`.
The ninth review's last commit, 1c8733aa, is not in this history, so changes were matched to the reviews by content.

**Verdict: every eased assertion is in the seventh, eighth or ninth review.** No existing scenario changed its seed or workload, and no ceiling rose.

## Eased, and covered

| Change | Review | Remark |
|---|---|---|
| Three tests of `SurveyedReceiver` require silence where they required a statement | 7, 8 | Each outcome is pinned |
| `Faults.BadRangingAndCarry…` drops 25 m on seed 2, for 23 m over eight seeds | 9 | Seed 2 has 25.9 m, and would fail the old limit. That cost is still untraced |
| The claim `witnesses` is judged by `count_prompt_witnesses` | 9 | Only on a shared channel |
| `OpenTwin` takes distances beyond ranging's reach for equal | 8, 9 | It now compares every pair of peers too |
| `check --emptied` counts lost grids as unverifiable | 8 | Only with that option |
| The audit leaves out revoked devices' `witnesses`, and `time` and `guest_time` by hand; reads `?` after `rot`; has `spare_world` | 8, 9 | Only the new `field-*` runs reach these |

## As strict, or stricter

| Change | Verdict |
|---|---|
| **The twin `beacons_list_only_the_liars` and its `OpenTwin` case are deleted** | Right. It excused an expected failure. The same seed and workload are now a regression that allows no breach, where 110 were allowed. The ninth review names that move, though not the twin. Run at fb41720f: no violation in 425 fixes. The guest's remaining case has its own twin |
| `crowd_of_liars_within_the_anchors_region` and `slow_device_is_silent_among_peers` are regressions | Stricter (7, 8) |
| `open/late_links_widen_the_bound_other_systems` | Stricter than at ef1c6463: its ceiling went from 2 to 1. See the first note |
| `AnchoredTwins.*` | The same scenario under its new path |
| `Guests.AmongADozen…`, `AnchorRounds.MakeUp…`, `OpenRequests`, `Schedule`, `BeaconCrowd`, `SurveyedDaemon`, the doctored NMEA | As the eighth and ninth reviews say |
| `tests/slow.txt` | In no review. It adds only two new suites |
| The audit's NMEA ports, its three watchers at least, and its skipping of the roof's daemon | In no review. No existing run loses a check |
| `accuracy_test`, `status_test`, `real_run_test`, and the helpers of `open_test`, `without_gps_test` and `trial` | Renames, or new arguments with the old defaults |

## Notes

1. **The eighth review is out of date.** It says that `open/late_links_widen_the_bound_other_systems` is deleted and its run no longer skipped. At a144a07f the file is back, and the run is skipped again.
   The ninth review omits that. `bugs/a-find-at-rest-gave-a-walker-a-ride.md` and the known issues do record it.
2. The least 20 fixes of `beacons_list_only_liars_beside_a_faint_signal` count all 16 devices, so that test would pass if the faint device fell silent. It now has 27 fixes.

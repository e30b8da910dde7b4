# The audit of hand-started daemons, with equipment

The tester is a model that wrote none of the device's code before the audit. It then mended what it found, so those mends have had no second reader.

`tools/audit_promises.py tools/audit/scenarios/field-*.toml` starts each daemon as a user would: in its own network namespace, with its own key, on live pipes, at default settings, with gpsd beside it.
Devices are killed, paused, cut off, and restarted on old, empty and torn disks and wrong clocks. Raw sockets, `canopy watch`, NMEA, gpsd and `canopy status` record them, and a checker in Python judges the records.
The sky is that of the moment, so a seed does not repeat a run exactly.

## The promises, and what checks each

`--help` explains each name.

| Promise | Checks |
|---|---|
| Code phase, Doppler and a position each second | `whole_fix`, `signal_is_measured`, `one_line_an_epoch` |
| An output names its epoch and its exact grids, none twice or old | `peers_match_grids`, `grid_counted_once`, `grid_of_that_epoch`, `parts_disjoint`, `delivered_before_used`, `replay` |
| A grid is durable before it is published | `synced_before_sent`, `synced_is_kept`, `used_is_logged`, `sent_is_logged` |
| No epoch is reused | `restart_at_a_new_epoch`, `no_epoch_reuse`, `wire_answers_an_epoch_once` |
| In order within 250 ms, or `missed`, and never stale | `order`, `deadline`, `missed_while_down`, `wire_*`, `watch_*`, `nmea_*`, `gpsd_*`, `stalled_reader_is_dropped` |
| Fewer peers lower the confidence | `falls_back_when_cut`, `confidence_falls`, `recovers` |
| Both bounds hold, under liars and repeaters too | `bounds`, `sound_bounds`, `no_coasting`. `no_claim_is_false` asks `canopy check` |
| The link's budget | `link_load` |
| Devices find each other without a list or a hub | `crowd_finds_itself` |
| The status is fresh, says why, and holds no position | `status_*` |
| Bulletins spread, cannot be forged or taken back, and expire | `bulletin_*` |
| The all-clear serves, and ends 30 s after its receiver | `all_clear_*` |
| Anchors give a lone rider about 60 m, one may be wrong, and dead ones hold nothing | `anchors_hold_a_small_group`, `bounds`, `dead_anchors_hold_no_bound` |
| No fix rests on a guest, and a guest states no velocity | `no_fix_rests_on_a_guest`, `guest_has_no_velocity` |
| A revoked device is not heard | `revoked_is_unheard` |
| Pooling goes on when the equipment dies | `recovers` and `crowd_finds_itself` at the end of `field-equipment` |

| Not in this audit | Left to |
|---|---|
| The 95% errors and the calibration of `confidence`; the right floor | `canopy check` |
| Never worse than alone; bounds under a storm or a warning of one | The sweep and the hunt |
| The guests' capped share; guests without multicast; rolls and restores of keys | Unit tests, and [an earlier trial](hand-started-daemons.md) |
| A real power cut, or many machines | [The metro](metro.md) |
| Real radios | Nothing |

## Runs before the last fixes

All ran on four cores of a machine whose load was three to four times its cores.

| Scenario | Commit, seed | Devices | Fixes | Worst error over its bound | Broken |
|---|---|---|---|---|---|
| `field-equipment` | c21b278e, 41011 | 49 | 6,074 | 0.19 | `crowd_finds_itself`: guests 61% |
| `field-crashes` | The same | 48 | 4,764 | 0.18 | None |
| `field-lies` | The same | 47 | 5,127 | 0.84 | `crowd_finds_itself`: guests 28%, receivers 83%. `recovers`: 77% |
| `field-anchors` | Just before 741b70b5, 41012 | 21 | 1,834 | 0.30 | `recovers`: two devices had no fix |

No bound, claim, deadline, order, epoch or rule of the log was broken. The checks that failed ask for 90% in a run's last 8 s.

| Find | Cause | State |
|---|---|---|
| Guests lost most grids at the end of two runs | The machine stalled within those 8 s, and a guest kept its margin for 30 s | [Mended](../system/guests.md#on-hand-started-daemons) |
| The receivers of `field-lies` | That stall cost nearly all an epoch. `recovers` also counts the two revoked devices, which had lost their ephemerides, and `crowd_finds_itself` a newcomer whom the train had left out of reach | No fault found in the device. The checks are unchanged |
| A device that restarts 5 s off stays without the time | Two causes | [Mended](../bugs/audit-half-way-to-the-time.md), with a slow case left |
| A rider among anchors had 103 m, and guests no good fix | Lost bursts of ranging | [Mended](../bugs/audit-bursts-lost-in-the-pipe.md). `field-anchors` then had a median of 54 m over 179 bounds |
| The status called a wide fix good | | [Mended](../bugs/status-called-a-wide-fix-good.md) |
| The bench signed no bulletin, since anchors' ids must now be reserved. The bulletins' checks would have passed without a case | The bench | Mended, and `was_tested` now requires a bulletin |
| No rider of the small stops happened to hold a bulletin, so anchors went unjudged | The scenario | `field-anchors` was added |

## After the last fixes

The four scenarios ran once, at 3b4802d4 with `--seed 41013`, on four cores of a machine whose load was two to three times its cores. **Every promise held,** in all 79 checks.

| Scenario | Devices | Fixes | `no_fix` | `missed` | Claims | Worst error over its bound | Worst link load | Good fixes of receivers and guests in the last 8 s |
|---|---|---|---|---|---|---|---|---|
| `field-anchors` | 21 | 1,900 | 62 | 348 | 18,204 | 0.29 | 58 kbit/s | 100% |
| `field-equipment` | 50 | 6,103 | 83 | 1,020 | 61,144 | 0.40 | 135 kbit/s | 98%, 43% |
| `field-lies` | 50 | 5,446 | 358 | 661 | 60,668 | 0.88 | 113 of 150 kbit/s | 96%, 62% |
| `field-crashes` | 51 | 4,918 | 114 | 1,414 | 52,928 | 0.19 | 126 kbit/s | 100%, 5% |

`missed` includes the seconds in which a device was down, or had yet to find the time. Of the fixes, 68 lay outside the envelope, and their bounds held too.
Riders and small groups among anchors had median bounds of 61 and 62 m, over 170 and 155 answers of the status.

This is one seed, and not that of the runs that failed. A stall of the machine in a run's last 8 s could fail `recovers` again.
The audit's nine scenarios on the simulator's runner were not repeated, nor was `tools/audit_controls.py`, which shows that each check can fail.

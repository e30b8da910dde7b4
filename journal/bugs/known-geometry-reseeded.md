# Thin margins of the geometry and the echoes (not reproduced)

**Found by:** a model that read the journal for margins that it had called thin.

**How it showed:** It did not. Each named regression ran audited on twelve new seeds, with 55,000 fixes in all, and none broke a bound or a claim.

| Suspected | Scenarios | Worst error over bound | Worst lever |
|---|---|---|---|
| Hidden heights | `hidden_height_of_the_whole_gap`, `a_floor_hidden_from_the_start`, `deaf_pair_far_below` | 0.76 | 0.91 |
| False locks | `false_lock_that_lasts`, `young_lock_under_late_echoes`, `faint_grid_turns_a_young_layout` | 0.57 | 0.83 |
| Peers with other skies | `peer_sees_the_other_half_of_the_sky` | 0.44 | 0.72 |
| Tails of echoes | `echo_tail_with_gps_alone` | 0.32 | |
| The pole | `at_the_pole` | 0.57 | 0.71 |
| Forged reports | `near_forgers` | 0.45 | 0.75 |

Twelve new scenarios had three venues with different blocked skies and no timestamps, and reached 0.20 of a bound. Six had restarts as a partition healed among forgers
and newcomers, and reached 0.21. The old violations under real overload were not tried again.

**Cause, fix, test and cost:** None. So few fixes cannot show a risk of 1e-7.

A hunt of 90 scenarios on new seeds, aimed at repeaters, liars, forgers, barometers, overlaps and short ranging, had no violation and no false claim in 67,880 fixes.
Its top band of confidence said 95% and was 91%, which was not traced.

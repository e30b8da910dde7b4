# A faint group after a ride has fewer fixes than with the old search

**Found by:** The regression `faint_witnesses_after_a_ride_other_systems`, which has 12 fixes and must have 14. It breaks no promise.
Six seeds gave 26, 25, 50, 37, 41 and 28 fixes with the old search, and give 12, 18, 31, 24, 39 and 33 now.

**Cause:** The first find comes from a quick round, with a false velocity of 14 m/s. Only three to six satellites show at that velocity.
Their motion then moves the time by 290 ms, and the time is established late.

**Fix:** **Open.** Three rules were not enough. A moving hit must beat the hits of every round, four satellites may not move an assisted time, and a pull-in whose signal has gone is dropped.

**Test:** That regression, unchanged. It fails.

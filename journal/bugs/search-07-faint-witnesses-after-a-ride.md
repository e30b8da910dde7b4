# A faint group after a ride has fewer fixes than with the old search

**Found by:** The regression `faint_witnesses_after_a_ride_other_systems`, which had 12 fixes and must have 14. It breaks no promise.
Six seeds gave 26, 25, 50, 37, 41 and 28 fixes with the old search, and 12, 18, 31, 24, 39 and 33 with the new one.

**Cause:** The first find comes from a quick round, with a false velocity of 14 m/s. Only three to six satellites show at that velocity.
Their motion then moves the time by 290 ms, and the time is established late.

**Fix:** Three rules were not enough. A moving hit must beat the hits of every round, four satellites may not move an assisted time, and a pull-in whose signal has gone is dropped.
A trace then showed that the pull-in had the true velocity after one epoch. The tracker kept the false one for four, because the satellites across it held over 65% of the power.
A device without a fix now takes the pull-in's reference if its solution has under five satellites and the two velocities are 10 m/s apart. At 8 m/s the rule also restarted a
reference that the tracker would have corrected, and `lever_with_split_skies` fell from 25 fixes to 17. The figures below are for 8 m/s.

Of twelve seeds, that changes two: from 12 fixes to 16, and from 1 to 26. Their mean is 20, where the old search had 28. **The rest of that gap is not traced.**

**Test:** That regression, unchanged.

**Measured again at 182d96dd,** the gap has gone, so its row has left the known issues. Seeds 20283 to 20294 give 20 to 130 fixes, with a mean of 74 against the old search's 28.
Without the ride their mean is 106, and as many seconds are `finding_time`. The change that ended it was not sought.

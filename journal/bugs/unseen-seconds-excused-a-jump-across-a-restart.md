# Unseen seconds excused a jump across a restart

**Found by** the regression `eleven_search_slowly_after_a_restart` with GPS alone, after other changes had redrawn its noise.

**It showed** as five covered fixes of one device that were 950 m off.

**Cause.** That device's faint signal had given no place for the last 4 s before it was killed. The test for a shared jump excused 100 m/s for those seconds, beside the time down, and so took 950 m for a ride. Clause (b) excuses only the time down.

**Fix.** Those seconds count as a train's ride, as they do in a running process. The place that was left still lies beyond the fastest ride. A sound group that rides far faster than a train in a tunnel, and restarts there, now states 10 km until a crowd places it.

**Test.** That regression, which now passes with GPS alone on seeds 1 to 12.

# A daemon searched the samples of a silent radio for the time

**Found by:** a model, when 200 daemons on four cores all stalled 10 s after their start.

**Cause:** The check for a wall clock that is hours wrong ran whether or not samples still came. It took about 0.2 s of CPU, and compared the last samples with the present time.

**Fix:** It waits while the front end is silent.

**Test:** None of its own. The CPU column of `bench/host/daemon/crowd.py` showed 41 ms a second around that time, and now stays at 10.

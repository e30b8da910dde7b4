# A driver's gap of any length counted as 0.3 s

**Found by:** the tester `socket`, a model.

**How it showed:** After a gap of 10 s, `samples_lost_seconds_total` was 0.3.

**Cause:** Only the last 300 frames are looked at, since older ones say nothing after a pause of the daemon.

**Fix:** If the oldest of those is lost too, the frames before it count, but for the time in which the daemon did not look.

**Test:** `InputMonitor.CountsAllOfALongGap`.

**Cost:** None.

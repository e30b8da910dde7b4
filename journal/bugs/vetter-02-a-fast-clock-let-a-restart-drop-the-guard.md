# Under a fast wall clock, a restart behind a long backlog still gave old fixes

**Found by:** the tester `vetter`, a model.

**How it showed:** With a clock 4 s fast and a backlog of 6 s, a restarted daemon gave 26 fixes that were 6.1 s old.

**Cause:** [The fix of ferryman-04](ferryman-04-restart-behind-a-long-backlog.md) wanted the assistance's time near the record. A fast clock is further from the late samples still, and yet counted against it.

**Fix:** The record goes only if the assistance is nearer to the samples.

**Test:** One more case of `Keeping.ALongBacklog…`.

**Cost:** After a false signal that was over 5 s ahead, any clock that is ahead by half as much keeps `samples_late`.

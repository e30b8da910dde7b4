# A time server that was over 5 s ahead ended all fixes

**Found by:** the tester `vetter`, a model.

**How it showed:** A synchronised clock stepped 18 s ahead after true fixes, and the daemon gave `samples_late` for good. So it did under such a clock from the start. The manual's remedy, a higher `--time-limit-s`, was silently cut at 5 s.

**Cause:** It came with [the fix of ferryman-04](ferryman-04-restart-behind-a-long-backlog.md), which believes such a clock about any backlog if the assistance agrees. With `--samples` the two are one clock. The cut was older.

**Fix:** After a fix, the clock counts only up to 5 s, since the held deadline would show a longer backlog. The limit is no longer cut.

**Test:** `Keeping.ATimeServerThatLeaps…`. Only the tester's script shows the cut.

**Cost:** None more.

**Still open:** A server that is ahead from the start by more than `--time-limit-s`, which takes up to 10 s. A backlog from the start has the same inputs, and the stale fixes are the worse fault: `Keeping.OpenAStartAfter…` is the same case at one second.

# The check of a run that was still going blamed newcomers' grids

**Found by:** the tester `operator`, a model.

**How it showed:** Summaries that were taken 14 s apart broke `grid_logged` for devices that had entered in between.

**Cause:** A sender that no summary knew was taken for one with an empty log, and a summary did not say that its machine was still running.

**Fix:** It says so now, and while any machine runs such grids count as ones that cannot be traced.

**Test:** `Machines.ADeviceMayHaveEnteredSinceTheSummaryOfOneThatStillRuns`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.

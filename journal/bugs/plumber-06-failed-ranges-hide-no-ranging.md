# Failed exchanges passed for a working radio in the status

**Found by:** the tester `plumber`, a model.

**How it showed:** A driver that gave only distances of 0 had no `no_ranging`.

**Cause:** Results were counted before the failed ones were discarded.

**Fix:** Only those that `to_ranging` takes are counted.

**Test:** `InputMonitor.CountsNoFailedExchange`.

**Cost:** None.

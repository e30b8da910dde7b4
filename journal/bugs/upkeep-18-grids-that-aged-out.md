# The check wanted grids that had rightly aged out

**Found by:** the tester `upkeep`, a model.

**How it showed:** Two devices logged only provisional grids for 39 minutes, and the first minute's grids then broke `grid_logged`.

**Cause:** The log's ten minutes were dated from its newest named grid, but provisional grids fill a log too.

**Fix:** If a log holds provisional grids, its ten minutes end with the device's last second. Other logs are judged as before.

**Test:** `Command.ProvisionalGridsAgeOutOnlyWhatIsOlderThanTenMinutes`, which also fails a grid that is one second too young.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.

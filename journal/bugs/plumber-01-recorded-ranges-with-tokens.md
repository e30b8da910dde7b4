# A live run's log lost all its ranges when it was played

**Found by:** the tester `plumber`, a model.

**How it showed:** `canopy pool` gave no peers, and no message.

**Cause:** Each result had the token of a request that this play never made.

**Fix:** `canopy pool`, and a daemon without `--ranging-requests`, drop a recorded line's token.

**Test:** `Sensors.ALiveRunsLogKeepsItsRanges…`.

**Cost:** None.

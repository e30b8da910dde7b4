# A list of neighbours that was written before a live start was lost

**Found by:** the tester `sensors`, a model.

**How it showed:** The file of sensor lines held one `neighbours` line when the daemon started. The daemon never pooled. This came with the fix of outputs-08.

**Cause:** `SensorFeed`'s constructor handed the line over, and `FrontEnd`'s then replaced it with `--peers`. The test had built a feed without a front end.
Behind that, only the last MiB of a driver's file was searched, which is 11 minutes of lines.

**Fix:** The feed sets both lists, `--peers` first. A driver's file is searched backwards, a MiB at a time, until a list is found.

**Test:** `LiveStart.ADriversEarlierNeighboursReplaceTheGivenPeers` and `Sensors.ALiveRunFindsTheLastNeighboursFarBackInADriversFile` in `tests/host/standalone`.

**Cost:** A driver's file that holds no list is read whole at the start, though not parsed. The time was not measured.

**What failed:** Nothing else was tried.

# A restarted daemon played an earlier run's sensor lines

**Found by:** the tester `outputs`, a model.

**How it showed:** Live daemons restarted on plain files to which their drivers append. Two devices had been carried 70 m meanwhile, and
27 of their 35 fixes were outside the bound, at the old place.

**Cause:** The feed read a file from its start. Local time is zero again at each start, so each old line came due in its turn.

**Fix:** With live samples the feed starts after the earlier runs' lines, says so, and keeps only their last list of neighbours. It follows a
file that is emptied. A file whose writing took real time is a driver's, and all of it is old. One that was written ahead, as for a replay
through a pipe, is played from where `at_ns` last starts again.

**Test:** The two tests `Sensors.ALiveRun...` in `tests/host/standalone`.

**Cost:** On a file system that keeps no time of creation, or in an old file that is overwritten in place, lines that were written ahead count as an
earlier run's. A driver's file that is copied counts as written ahead. The line numbers in messages count from the first line that is read.

**What failed:** Starting every file at its end is simpler, but would have ended live replays of generated lines, and lost a list of
neighbours that a driver gives once. Looking only for a restart of `at_ns` misses the case in which the new driver has not yet written.

**Since then.** [A live line names its run](../system/live-line-names-its-run.md), and the guessing above is gone. Nothing of this bug is left, and `SensorSimulation` tests its whole kind.

# A sensors file that was trimmed while the daemon was down played an earlier run

**Found by** the tester `caretaker`, a model, as a second way into [its find 01](caretaker-01-trimmed-sensors-file.md).

**How it showed.** `sed -i` took the oldest lines off each driver's file before the daemons started. They played the earlier run's ranges, and 212 of 468 fixes were outside their 95% radius.

**Cause.** The copy was written in a moment, so it passed for a file that was written ahead. The driver's true lines lay behind it.

**Fix.** While the daemon plays such a file, it watches its end. Once a reading of the present is added there, it goes on from where `at_ns` last starts again.

**Test.** `SensorsAfterARestart.AFileThatWasTrimmedWhile…` failed before the fix. In the tester's script none of 528 fixes is now outside that radius.

**Cost.** One `fstat` at each turn, for a file that was written ahead.

**What is left.** Until the driver writes, the earlier run is played: `SensorsAfterARestart.OpenSuchAFile…`. The daemon's inputs are then those of a replay.

**What failed.** On paper: a mark in the data folder is lost with that folder, and would refuse a later replay through the same path. Never playing a file under live samples would end such replays.

**Since then.** [A live line names its run](../system/live-line-names-its-run.md), and the guessing above is gone. Nothing of this bug is left, and `SensorSimulation` tests its whole kind.

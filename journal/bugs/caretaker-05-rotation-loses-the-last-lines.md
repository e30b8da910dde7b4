# Rotating a sensors file lost its last lines

**Found by** the tester `caretaker`, a model.

**How it showed.** A driver wrote to its old file and to the new one between two of the daemon's turns. The last lines were lost in silence, and a lost list of neighbours left the old one in force.

**Cause.** The feed dropped the old file unread, and with it the lines that were waiting for their time.

**Fix.** It reads a rotated file to its end first, and keeps the lines that are due within 2 s.

**Test.** `Sensors.ARotationBetweenTwoTurnsLosesNoLine` failed before the fix. The tester's script passes.

**Cost.** The new file's first lines come one turn, or 25 ms, later.

**What failed.** Nothing else was tried.

**Since then.** [A live line names its run](../system/live-line-names-its-run.md), and the guessing above is gone. Nothing of this bug is left, and `SensorSimulation` tests its whole kind.

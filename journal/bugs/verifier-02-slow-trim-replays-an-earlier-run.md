# A slow trim of a sensors file still played an earlier run

**Found by** the tester `verifier`, a model. It is what [caretaker-01](caretaker-01-trimmed-sensors-file.md) left.

**How it showed.** A filter wrote a copy back over the file, and the driver added a line before its first block. The earlier run's lines were then played for good.

**Cause.** The one line passed for a new file, which made the feed forget that the file had held an earlier run.

**Fix.** It remembers that for the whole run.

**Test.** `SensorsAfterARestart.ACopyThatIsWrittenBack…` failed before the fix. The tester's script passes.

**Cost.** After such a start, each later replacement by another file of 4 KiB or more delays the readings by up to 2 s.

**What failed.** Nothing else was tried.

**Since then.** [A live line names its run](../system/live-line-names-its-run.md), and the guessing above is gone. Nothing of this bug is left, and `SensorSimulation` tests its whole kind.

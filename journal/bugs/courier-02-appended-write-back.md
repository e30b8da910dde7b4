# A sensors file that was trimmed by appending played an earlier run

**Found by** the tester `courier`, a model. It is what [caretaker-01](caretaker-01-trimmed-sensors-file.md) left.

**How it showed.** A driver's file held an earlier run, and was trimmed with `: > file; filter copy >> file` while the daemon ran. The earlier run's ranges were then used for good, and the driver's lines waited behind them.

**Cause.** The emptied file passed for a new one as soon as the driver added a line. What was appended after that changed no byte that had been read, so nothing looked again.

**Fix.** For a minute after such a file is read anew, the daemon reads it to its end before it hands over any reading. A reading that is over 2 s ahead or out of order shows a write-back. It drops the waiting readings, and those of the next 2 s.

**Test.** `SensorsWrittenBack.*` failed before the fix, and pass. The tester's script passes, also with a filter that writes line by line.

**Cost.** The driver's readings are lost while the copy is written, and for 2 s more. A file that was written ahead is no longer played if it replaces a driver's file during a run.

**What is left.** A slow copy whose first lines lie within 2 s of the present can give those few readings. A write-back that begins over a minute after the file was emptied is played.

**What failed.** On paper: waiting 2 s whatever the file's size delays a driver that starts anew, and a filter may take longer. Keeping the rule for good would let one sensor with a wrong clock silence the others.

**Since then.** [A live line names its run](../system/live-line-names-its-run.md), and the guessing above is gone. Nothing of this bug is left, and `SensorSimulation` tests its whole kind.

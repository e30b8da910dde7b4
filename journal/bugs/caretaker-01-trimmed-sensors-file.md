# A trimmed sensors file played an earlier run's readings

**Found by:** the tester `caretaker`, a model.

**How it showed:** Live daemons were restarted beside plain `--sensors` files. Later `sed -i` took the oldest lines off each file, and the devices then used the
earlier run's ranges and motion as present ones. Of 514 fixes of 12 weak devices, 276 were outside `radius95_m`.

**Cause:** A file that had changed was read again from its start, and only the readings whose time had been played were left out. Local time starts at zero in
each run, so the earlier run's later readings came due again.

**Fix:** If the file held earlier lines, the daemon looks for the last 4 KiB that it read, and goes on after them. If they are gone, it gives a copy 2 s to be
written back, and then starts where `at_ns` last starts again.

**Test:** The four `SensorsAfterARestart.*`. They failed before the fix, and pass with it. The reproducer now has 499 fixes, none outside `radius95_m`.

**Cost:** Readings come up to 2 s late after such a file is replaced by another of 4 KiB or more.

**What is left:** A file that is put back to a copy with only one earlier run's lines, and not their end, cannot be told from one that was written ahead, and is
played.

**Since then.** [A live line names its run](../system/live-line-names-its-run.md), and the guessing above is gone. Nothing of this bug is left, and `SensorSimulation` tests its whole kind.

# A step back of the wall clock could date a datagram before its sync

**Found by:** a model, by reading the relay for the cause of two grids that were once reported as sent before their syncs.

**How it showed:** That report never recurred, and its records are lost. Its host's wall clock is known to have stepped ten times a second.

**Cause:** The relay read the clocks' difference once, before a batch. A datagram that was stamped after a later step back, and read in the same batch, came out too early by the step.
This is a way for that report to arise, and is not proven to be its cause.

**Fix:** It reads the difference after each receive too, and takes the latest time that any gives.

**Test:** `WallStamps.NorDoesAStepBackWhileTheBatchIsRead`.

**Cost:** Three readings of a clock for each sender and turn. Not measured.

**Tried:** Nothing else was tried.

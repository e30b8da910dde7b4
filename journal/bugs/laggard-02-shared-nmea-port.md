# A prompt reader that also heard another talker lost its fixes

**Found by:** the tester `laggard`, a model.

**How it showed:** Beside a compass at 20 Hz, a reader that emptied its socket five times a second got 5 fixes of 45.

**Cause:** It came with [the fix of apps-03](apps-03-paused-gpsd-serves-old-fixes.md). A queue that was never seen empty counted as never read.

**Fix:** A reader is behind only while its queue has not shrunk since the port's last datagram.

**Test:** `Datagrams.APromptReaderThatAnotherSenderKeepsBusyGetsEveryEpoch`.

**Cost:** A second look at the queue for each datagram.

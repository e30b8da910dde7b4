# A stalled standard error stopped the outputs

**Found by:** The tester `device`, a model.

**How it showed:** With standard error in a file on a stalled disk, 12 to 14 of 15 epochs had no line by their deadline.

**Cause:** The device's thread wrote the messages, guarded by `poll`, which always says yes for a file.

**Fix:** While the daemon runs, a thread of its own writes them from a queue of 64. It starts after the NMEA port has forked.

**Test:** `Note.DoesNotWaitForAStalledStandardErrorAndIsWrittenLater`.

**Cost:** One more thread. Messages past the queue's length are dropped.

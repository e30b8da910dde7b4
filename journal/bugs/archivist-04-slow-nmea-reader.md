# A slow reader of datagrams got ever older fixes

**Found by:** the tester `archivist`, a model.

**How it showed:** A reader that took one datagram every 2 s had valid fixes that were 16 s old after 32 s.

**Cause:** It came with [the fix of laggard-02](laggard-02-shared-nmea-port.md), by which any shrinking of the queue ended the wait.

**Fix:** The queue is compared with its size around the oldest datagram that may be unread, and not around the latest.

**Test:** `Datagrams.ASlowReaderFallsNoFurtherBehindThanOneThatStalls`.

**Cost:** None.

# A gpsd that was paused served old fixes

**Found by:** the tester `apps`, a model.

**How it showed:** After a pause of 20 s, gpsd read 19 valid epochs from its socket, up to 378 m off.

**Cause:** Only streams were checked for unread text.

**Fix:** The port asks the kernel for the queue of the socket that its datagrams reach, and applies the streams' limit of 1.5 s. A datagram has no end of file, so the reader gets one invalid epoch in its place, and nothing more until it has read that.

**Test:** `Datagrams.AReaderThatStallsFindsTwoEpochsAtMostAndThenTheLastWords`, for a bound, a wildcard and a broadcast address.

**Cost:** A few system calls a second. A reader that emptied its socket only every few seconds now finds the invalid epoch last. A stalled local reader of a broadcast silences it for other machines too. A reader on another machine cannot be seen, and stays a known issue.

**What failed:** The kernel's look-up alone is not enough: it finds a local wildcard socket for another machine's address. So the address is first tried with `bind`.

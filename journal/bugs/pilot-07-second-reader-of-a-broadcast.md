# One of two local readers of an NMEA broadcast got every old fix after a stall

**Found by:** the tester `pilot`, a model.

**How it showed:** The reader that had bound first stalled for 20 s, and then read 18 valid fixes.

**Cause:** The port asked the kernel for the one socket that a unicast would reach.

**Fix:** For a broadcast or multicast address it follows every socket on that port.

**Test:** `Datagrams.AnyReaderOfABroadcast…`.

**Cost:** A local program that binds the port and never reads now silences the broadcast, whenever it bound. A broadcast cannot leave one reader out.

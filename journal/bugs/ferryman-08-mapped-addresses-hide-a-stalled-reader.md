# IPv4 addresses in IPv6's form hid a stalled reader of NMEA

**Found by:** the tester `ferryman`, a model.

**How it showed:** After a stall of 20 s, 20 valid fixes waited in place of two. Either the reader had bound a broadcast address on an IPv6 socket, as Java does, or `--nmea` named `[::ffff:127.0.0.1]`.

**Cause:** The search for the reader's queue compared addresses in one form only.

**Fix:** The port sends to the plain address, and an IPv6 socket's address is compared with the mapped one.

**Test:** Two more cases of `Datagrams.AReaderThatStalls…`.

**Cost:** None.

# NMEA to a link-local address ended when its interface was made anew

**Found by:** the tester `ferryman`, a model.

**How it showed:** After `usb0` had gone and come back, its reader got no fix and no retraction.

**Cause:** The interface's index was looked up once. Only the peers' sockets followed its name.

**Fix:** The port uses the same `Interfaces` before each datagram. The shell that speaks for two killed processes is started again for the new interface.

**Test:** `LocalLink.NmeaToALinkLocalAddress…`. The tester's reader has every fix again, and the retraction.

**Cost:** One system call an epoch, for such an address only.

# Any local user could read the position

**Found by:** A model that listed the manual's promises, as its caveat W19.

**How it showed:** The user `nobody` read fixes from the default port, although the data folder is closed to it.

**Cause:** The ports admitted whoever connected.

**Fix:** `--listen` and `--nmea` ask the kernel who is at the other end: `SO_PEERCRED` for a Unix socket, and the socket table for
TCP. They admit root, the daemon's user and the group of `--readers`. A socket that no process holds passes for root's in that
table, so it is refused. A refused reader gets a JSON line or a TXT sentence, and the library throws its text. The group's members
are read at the start, since a look-up could block the device's thread.

**Test:** `Admission.*` and `Socket.RefusalIsThrownOnceAndTheClientGoesOn`.

**Cost:** Programs of other users need `--readers`. An address off loopback and `--nmea udp://` stay open to readers whose user
cannot be known. Neither is a default.

**What failed:** Checking who holds the UDP address was dropped on paper: gpsd gives up root, and then serves every local user
itself.

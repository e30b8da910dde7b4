# A list with two addresses for each neighbour cut a device off

**Found by:** the tester `plumber`, a model.

**How it showed:** One of twelve daemons on IPv4 had no peers.

**Cause:** An unstable sort chose among the entries, whatever their family.

**Fix:** The first entry that the socket can send to counts.

**Test:** `FrontEnd.ANeighbourAtSeveralAddresses…`.

**Cost:** None. The other addresses [are tried since](pilot-05-old-address-first-cuts-a-device-off.md).

# Peers that were switched off cost live peers their messages

**Found by:** a model that read public reports.

**Cause:** A greeting to an absent host waits 3 s for ARP, and is charged to the socket's send buffer meanwhile. Those to 120 absent peers filled it, and messages to live ones were refused.

**Fix:** The link sends to a neighbour that it has not heard lately by `hal::Network::probe`. The daemon gives such datagrams half of the buffer, and repeats to one device only a quarter. It also asks for a larger buffer. Three daemons beside 120 absent ones now get 108 of 108 messages.

**Test:** `Peers.ProbesForThousands…` and `Peers.RepeatedProbes…`, which both fail with the larger buffer alone, and `Peers.DaemonsPoolAndLoseNoDatagram…`.

**Rejected:** A second socket for probes would have another port, and a peer that was found by beacons answers to where a datagram came from.

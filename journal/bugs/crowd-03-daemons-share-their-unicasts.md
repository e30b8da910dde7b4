# Daemons on one host got each other's unicasts

**Found by:** the tester `crowd`, a model.

**How it showed:** With a bare `--udp` port and `--multicast`, one of six daemons took no message in 45 s.

**Cause:** A daemon whose address is not on the link sent from the shared multicast socket. Peers answered to that port, and Linux gives a unicast to the socket that was bound last.

**Fix:** Such a daemon sends from a socket with a port of its own, and reads that too.

**Test:** `LocalLink.AUnicastGoesBackToWhereAMulticastCameFrom`, which now has a third socket on the port.

**Cost:** One more system call in each step of such a daemon. A firewall cannot know that port.

# The status named no problem behind an isolating access point

**Found by:** a model that read public reports.

**Cause:** `peers_silent` needs listed neighbours. With `--multicast` the list comes from the link, which hears nothing, so the device looked alone.

**Fix:** `client_isolation` shows when ranging results have come for 10 s and no message has. The device cannot tell that from ranged devices that run no daemon, so the hint says "may". Without ranging results nothing shows it.

**Test:** `Peers.AnAccessPointThatIsolatesItsClientsIsNamed`, which also ends the isolation and sees the daemons pool.

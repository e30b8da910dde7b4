# One neighbour behind a missing interface dropped the whole list

**Found by:** a model that read the code.

**How it showed:** A `neighbours` line was refused whole if one address named an interface that the host lacked just then. The device kept its old list, or had none.

**Cause:** The line's addresses were parsed as options are.

**Fix:** That neighbour stays listed, at an address that the kernel refuses, so it counts as unheard and its datagrams count as send errors. An option that names no interface is still refused at the start.

**Test:** `Sensors.ANeighbourBehindAMissingInterface…`.

**Cost:** A mistyped interface in such a line shows only in `send_errors_total`, and in the status once most datagrams fail.

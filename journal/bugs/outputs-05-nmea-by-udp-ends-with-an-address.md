# NMEA by UDP stopped for good when the machine's address changed

**Found by:** The tester `outputs`, a model.

**How it showed:** After a new lease, a reader on another machine got no more datagrams, and kept a valid fix. Nothing in the
status showed it.

**Cause:** The socket was connected once, which fixes its source address. That also stopped a daemon from starting while there was
no route.

**Fix:** Each datagram names its destination, on a socket that is not connected. `nmea_send_errors_total` counts those that fail.

**Test:** `Datagrams.StartWithNoRouteAndOutlastAChangeOfAddress`.

**Cost:** A destination that can never be reached no longer stops the start, and shows only in that count.

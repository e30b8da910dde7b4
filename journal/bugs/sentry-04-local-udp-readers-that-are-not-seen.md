# Two kinds of local reader of datagrams got 18 old fixes after a stall

**Found by:** the tester `sentry`, a model.

**How it showed:** With `--nmea udp://0.0.0.0:PORT`, or two readers that share a port by `SO_REUSEPORT`, a stall of 20 s went unseen.

**Cause:** The port asked the kernel for the socket of a flow between unspecified addresses, and got none or the wrong one.

**Fix:** A connected probe gives the addresses that the kernel would use.

**Test:** `Datagrams.AStallShowsBehind…`.

**Cost:** A few system calls for each look.

# Two kinds of local reader of datagrams get 18 old fixes after a stall (open)

**Found by:** the tester `sentry`, a model.

**How it showed:** With `--nmea udp://0.0.0.0:PORT`, or two readers that share a port by `SO_REUSEPORT`, a stall of 20 s went unseen.

**Cause:** By reading: the port asks the kernel for the socket of a flow between unspecified addresses, and gets none or the wrong one.

**Fix:** None was tried. A connected probe would give the flow's true addresses.

**Test:** None yet.

# A waiting client connected to itself and took the daemon's port

**Found by:** The tester `clients`, a model.

**How it showed:** With `--listen` in the kernel's ephemeral range, the daemon could not start while a client that had waited for
it lived.

**Cause:** Sooner or later the kernel picks the target port as the source, and TCP joins the socket to itself. A connection to
another daemon could be given that port as well.

**Fix:** `connect_stream` resets a socket that is bound to its own target. It also sets `SO_REUSEADDR`, so that a daemon can
listen on a port that a client's end holds.

**Test:** `Connecting.NeverTakesThePortThatItWaitsFor` and `Connecting.LeavesItsOwnPortFreeForADaemon`.

**Cost:** Two system calls for each attempt. Not measured.

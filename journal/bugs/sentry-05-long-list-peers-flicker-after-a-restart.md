# With a long list, one restart makes multicast peers drop one another (open)

**Found by:** the tester `sentry`, a model.

**How it showed:** Eight daemons listed 500 that were off, and one had only unicast. After one restart the others had 2.5 peers for 7, and no recovery in 25 s.

**Cause:** By reading: `Multicast::extra_ranging_load` multiplies a peer that states few partners by the whole list, so the estimate takes the budget. Each device that then leaves its groups states few partners itself.

**Fix:** None was tried. The multiple could leave out neighbours that are known to be silent.

**Test:** None yet.

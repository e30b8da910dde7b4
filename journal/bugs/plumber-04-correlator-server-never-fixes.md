# A `CorrelatorServer` on the project's own correlator gave no fix

**Found by:** the tester `plumber`, a model.

**How it showed:** The daemon reported `nothing_found` under a strong signal.

**Cause:** The server never called `end_sample()`, in which that correlator takes in new samples.

**Fix:** It does so before each call.

**Test:** `Remote.ServerLooksForNewSamplesBeforeEachCall`.

**Cost:** Not measured.

**The same kind:** `allow_sleep` was not passed on either, so such a front end never slept. It is now one datagram an epoch, which older servers pass over. The test is `Remote.PassesOnWhen…`.

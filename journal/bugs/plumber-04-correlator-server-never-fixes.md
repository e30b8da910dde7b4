# A `CorrelatorServer` on the project's own correlator gave no fix

**Found by:** the tester `plumber`, a model.

**How it showed:** The daemon reported `nothing_found` under a strong signal.

**Cause:** The server never called `end_sample()`, in which that correlator takes in new samples.

**Fix:** It does so before each call.

**Test:** `Remote.ServerLooksForNewSamplesBeforeEachCall`.

**Cost:** Not measured. `allow_sleep` is still not passed on.

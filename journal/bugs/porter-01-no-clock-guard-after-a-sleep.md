# On a machine that has slept, a new daemon ignores the synchronised clock

**Found by:** the tester `porter`, a model.

**How it showed:** Samples were 1 s later than stated, and all 27 fixes passed as timely. On a machine that had never slept, none did. The time service and the sleep were emulated.

**Cause:** By reading: a new process does not know when the machine last woke, so it waits for the service's next correction.

**Fix:** None yet. `deadline.txt` could carry that over a restart.

**Test:** None yet.

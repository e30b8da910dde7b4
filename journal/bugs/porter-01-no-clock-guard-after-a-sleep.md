# On a machine that had slept, a new daemon ignored the synchronised clock

**Found by:** the tester `porter`, a model.

**How it showed:** Samples were 1 s later than stated, and all 27 fixes passed as timely. On a machine that had never slept, none did. The time service and the sleep were emulated.

**Cause:** A new process does not know when the machine last woke, so it waited for the service's next correction.

**Fix:** It heeds the clock from its start. Until it has seen a correction, that clock only refuses samples, and never ends a refusal that an earlier fix has caused.

**Test:** `SynchronisedClock.CountsFromTheStart…` and `Keeping.AClockThatMayHaveSlept…`.

**Cost:** A daemon may start between a wake and the service's next correction. If the sleep was counted too long by more than `--time-limit-s`, it says `samples_late` until that correction.

**Set aside:** To carry the last correction in `deadline.txt` would not help a first start.

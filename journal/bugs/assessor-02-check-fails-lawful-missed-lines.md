# The checker failed a run in which no device could have answered

**Found by:** the tester `assessor`, a model.

**How it showed:** Two strong devices without ephemerides never found the time, so every line was `missed`. `canopy check` exited with 1.

**Cause:** The new rule `some_answer` took an open sky for proof that a device can name its epochs.

**Fix:** The rule also needs ephemerides, which `run.json` now states, and 10 s without lost samples or a slow CPU. Such a run is `UNCHECKED`.

**Test:** `Promises.NoAnswerIsOwed…`.

**Cost:** A hang of all devices under those faults no longer fails a run.

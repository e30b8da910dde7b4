# The checker failed a run in which no device could have answered

**Found by:** the tester `assessor`, a model.

**How it showed:** Two strong devices without ephemerides never found the time, so every line was `missed`. `canopy check` exited with 1.

**Cause:** The new rule `some_answer` took an open sky for proof that a device can name its epochs.

**Fix:** The rule also needs ephemerides, which `run.json` now states, and 10 s without lost samples or a slow CPU. Such a run is `UNCHECKED`.

**Test:** `Promises.NoAnswerIsOwed…`.

**Cost:** A hang of all devices under a severe fault of those kinds no longer fails a run.

**What failed:** The first fix excused any `slow_cpu` or `sample_gap`, however mild, which a reviewer found too wide. `run.json` now states their sizes, and an answer is owed at up to four times the CPU time, or under counted gaps of up to 20 ms.
At those limits a lone device at 36 dB-Hz answered within 7 s in twelve runs of twelve. `Promises.AnAnswerIsOwedUnder…` holds the rule.

The tester `warden`, a model, then saw the rule fail two more lawful silences: an assistance that is 900 km off, and a restart in the last 2 s. A device now owes no answer until 10 s after a kill, a pause, or a wrong assistance outside the envelope. The same test holds those. Excusing every uncovered device came first, and a reviewer found it too wide.

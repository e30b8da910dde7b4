# A driver's jitter within its stated delay costs fixes (open)

**Found by:** the tester `socket`, a model.

**How it showed:** With buffers 5 to 85 ms late and a stated 0.1 s, a strong device lost 14 fixes of 39.

**Cause:** Read, not traced: each `set_clock` is taken as exact, so the jitter is a step of the oscillator in every second. Only the built-in front end filters its arrivals.

**Fix:** None yet. The next thing to try is the earliest origin of the last several readings.

**Test:** `LiveHostBehindADriver.OpenKeepsItsFixesThroughJitter…`, an expected failure with 32 fixes of 40.

**Cost:** None.

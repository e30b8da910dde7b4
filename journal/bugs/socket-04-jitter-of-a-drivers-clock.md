# A driver's jitter within its stated delay costs fixes

**Found by:** the tester `socket`, a model.

**How it showed:** With buffers 5 to 85 ms late and a stated 0.1 s, a strong device lost 14 fixes of 39.

**Cause:** Read, not traced: each `set_clock` is taken as exact, so the jitter is a step of the oscillator in every second. Only the built-in front end filters its arrivals.

**Fix:** `EarliestReading` takes the earliest origin of the last 5.5 s. One that is later by more than the stated delay counts at once.

**Test:** `LiveHostBehindADriver.KeepsItsFixesThroughJitter…` had 32 fixes of 40, and has at least 38. `LiveHosts.StateNoLateDeadlineUnderLossesThatPassForADriversJitter` holds deadlines and bounds under real losses.

**Cost:** The host's clock shows a loss that is smaller than the stated delay 5.5 s late. Deadlines are early meanwhile.

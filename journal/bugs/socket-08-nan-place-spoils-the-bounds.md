# A driver's NaN for a place spoilt the bounds across restarts

**Found by:** the tester `socket`, a model.

**How it showed:** After 6 s of it around a tunnel, a solo device had no fix for 20 s, and then bounds of 10 km that outlasted a restart.

**Cause:** Nothing checked a driver's assistance but its delay. How the NaN became a remembered jump was not traced.

**Fix:** An assistance with a NaN or a negative limit is named and skipped, as a bad `position` line is.

**Test:** `InputMonitor.SkipsAssistanceThatIsNoNumber`.

**Cost:** Its time and frequency are skipped with it.

# A backward slew of the clock hides a backlog of samples

**Found by:** the tester `porter`, a model.

**How it showed:** Fixes that were 1.2 to 1.8 s old passed as timely, in a running daemon and across a restart. The slew was emulated.

**Cause:** By reading: `TimeKeeper::counted_on` leaves negative slews out of its latest time.

**Fix:** None yet.

**Test:** None yet.

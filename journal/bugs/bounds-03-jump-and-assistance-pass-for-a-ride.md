# A jump passed for a ride when the assistance jumped too

**Found by:** the tester `bounds`, a model.

**How it showed:** A liar and wrong assistance of 900 m began during a pause of 14 s. The fixes were 21 times their bound off.

**Cause:** The assistance's step was booked as a ride, which excused the signal's.

**Fix:** The assistance excuses no step. See [the design](../position/rides-that-nothing-shows.md).

**Test:** `liars/assistance_jumps_with_the_signal.toml`, which broke 24 bounds.

**Cost:** A sound device that is carried while paused has the same inputs, and gets the same wide bound in a crowd without witnesses.

**What failed:** Nothing was tried and dropped. An exception in clause (b) would have narrowed the promise.

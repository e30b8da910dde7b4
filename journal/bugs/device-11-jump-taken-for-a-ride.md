# A jump during a ride passed for the ride

**Found by:** the tester `device`, a model.

**How it showed:** On a train at 42 m/s, a liar moved a hand-started daemon's signal 450 m back along the way. Its fixes had a bound of 52
m.

**Cause:** The track excused a step if the assistance had gone the same way. With a constant assistance, that way led to where the device
had been 10 s before.

**Fix:** The assistance excuses no step any more. See [the design](../position/rides-that-nothing-shows.md).

**Test:** `liars/jump_back_along_a_ride.toml` and `OwnSignalTest.AJumpBackAlongARideIsNoRide`. Before the fix the scenario broke 12 bounds.

**Cost:** A ride through a tunnel raises the latch, as the design's page says.

**What failed:** Nothing was tried and dropped. Asking only that the assistance had really moved would have left the next three bugs.

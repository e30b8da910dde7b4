# A ride to a repeater's antenna excused the jump

**Found by:** the tester `bounds`, a model.

**How it showed:** A rider's signal jumped to an antenna 450 m ahead, and the train stopped there. The device later rode on with a bound of
46 m about the antenna.

**Cause:** The assistance had gone the same way as the signal, so the step counted as a ride, and nothing remembered that it might have
been a jump.

**Fix:** A step that a ride explains still raises the latch. See [the
design](../position/rides-that-nothing-shows.md).

**Test:** `repeaters/ride_to_the_antenna.toml`, which broke 16 bounds.

**Cost:** In that scenario the eleven sound riders lose their signal at the abrupt start, on a link too thin for witnesses. The good fixes fell from 90% to none, with bounds of 10 km.

**What failed:** Nothing was run and dropped. Holding the signal against the assistance afterwards works only for an assistance that
follows and is right.

# One failed motion reading moved a fix by 60 m

**Found by:** The tester `plumber`, a model.

**How it showed:** One `motion` line in 40 read 655.35 m/s on both axes. Each such second's fix was 53 to 60 m off, with a `radius95_m` of 6 m
and a `confidence` of 1.

**Cause:** Dead reckoning took any finite velocity.

**Fix:** `MotionGate` leaves out a reading over 120 m/s, or faster than the last that it admitted by more than 8 m/s plus 20 m/s² since. The
track bridges the gap as it does for a lost reading. The gate is in the device, so it covers drivers, lines and `canopy pool` alike.
A lower limit in the parser was not chosen: `canopy pool` would refuse a whole log for one reading.

**Tests:** `MotionGate.FailedReadingsDoNotMoveAWalker` and `MotionGate.ASprintAndAVehicleAreFollowed`.

**Cost:** None for a sound sensor up to 120 m/s.

**Not covered:** A sensor that sticks at a possible speed is believed once a vehicle could have reached it, after 4.5 s for 100 m/s. The status
does not count the readings that are left out.

## A reading that is stuck

The tester `pilot`, a model, reported an error of 22 m at a `confidence` of 1 from a sensor that stuck at 65.535 m/s. The gate allows more speed with each second, so the reading passed after three.
A speed that has been refused now stays out for as long as it is repeated exactly. `MotionGate.AReadingThatIsStuckStaysOut` tests it. One that is stuck from the first reading [was mended later](motion-sensor-stuck-from-its-start.md).

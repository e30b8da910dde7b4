# A motion sensor that was stuck from its start moved the fix

**Found by:** the fixer of [`plumber-03`](plumber-03-failed-motion-reading.md), a model, who left it as an expected failure.

**How it showed:** A sensor that read 65.535 m/s from its first line moved the track by 131 m in 2 s. One that stuck after a gap of a few seconds did the same.

**Cause:** The gate compares a reading with the speed that could have been reached since the last. At a start, or after a gap, that is any.

**Fix:** A leap of over 10 m/s moves the track only from the next reading that differs. `canopy pool` still counts such a reading as a move, since there the safe side is to leave a receiver out of the survey.

**Test:** `MotionGate.SoDoesOneThatIsStuckFromTheStart` and `…AfterAGap`, which both failed before. The script of `plumber-03` passes.

**Cost:** A vehicle loses its first reading. If its sensor then never changes by a digit, its speed passes for a ride's, which the bounds allow for. That assertion of `ASprintAndAVehicleAreFollowed` is now the expected failure `OpenAVehicle…`. Good fixes in `radios/distance-only` and `radios/handsets` were the same to the digit.

**What failed:** Nothing in the readings tells a sensor that scatters about a false speed from a vehicle's, or one stuck under 10 m/s from a runner's step counter. Both stay open.

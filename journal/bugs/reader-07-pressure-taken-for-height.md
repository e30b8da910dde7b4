# A pressure was taken for a height good to 8 m

**Found by:** the tester `reader`, a model.

**How it showed:** On a day of 1007 hPa, heights were 25 to 37 m off and claimed 13 m. Two of 195 were within `height95_m`.

**Cause:** A pressure was turned into the standard atmosphere's height, which is off by the weather and the geoid, and got the prior of a calibrated height.

**Fix:** The sample says that it is a pressure, and its bias starts with a deviation of 100 m unless the venue has a reference. The satellites then
give its level. A height whose bias was learnt shares their lasting error. That was inferred from a deviation under 8.2 m, which no longer
holds, so the priors now state it.

**Test:** `BarometerBias.APressureSaysLittleOfTheHeight`, and the pressure line in `tests/host/standalone/sensor_test.cpp`.

**Cost:** With a bare pressure, the height is no better than the satellites' lasting error, even on a standard day.

**What failed:** Marking the pressure `relative_only` was not taken. It is true, but gives up the mean over epochs, and the height by which three satellites steer.

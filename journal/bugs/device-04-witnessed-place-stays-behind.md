# The witnessed place stayed behind a rider

**Found by:** the tester `device`, a model.

**How it showed:** Under a repeater, after its witnesses had gone, a daemon rode off with a bound that stayed at 436 m. The error passed
1.9 times that.

**Cause:** The place was an offset from the assistance, which was trusted to follow the device. `--position` does not.

**Fix:** The assistance now says whether it follows, and by default it does not. The place then grows by 100 m each second. See [the
design](../position/rides-that-nothing-shows.md).

**Test:** `repeaters/ride_beside_a_constant_assistance.toml`, which broke 11 bounds, and
`OwnSignalTest.TheWitnessedPlaceGrowsByTheFastestRideIfTheAssistanceDoesNotFollow`.

**Cost:** A sound daemon in a crowd whose witnesses have gone has a bound that grows to 10 km. It has the same inputs as the rider.

**What failed:** Nothing was run and dropped. A place that has not changed could have been taken for one that does not follow, but a cell's
position steps without following.

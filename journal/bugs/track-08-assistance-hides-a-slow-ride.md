# Steps of the assistance hid a slow ride under a liar

**Found by:** the developer `track`, a model, by looking for [the same mistake](track-01-assistance-hides-a-ride-after-a-jump.md) under clause (a).

**How it showed:** Witnesses placed a device under a liar of 170 m, and went. It then rode at 2 m/s while its assistance stepped back by 30 m every 15 s. Fifteen covered fixes broke their bounds, by up to 1.3 times.

**Cause:** Such a ride is too slow for the Doppler shifts, so the two ways never parted. The liar's signal showed it, but counted only once it had moved by half its level, which is more than the whole region with GPS alone.

**Fix:** Once witnesses miss an epoch, the region also holds the signal's place at its last offset, with half its level for the noise.

**Test:** `liars/assistance_hides_a_slow_ride.toml`, and `OwnSignalTest.TheWitnessedPlaceHoldsASlowRideThatOnlyALiarsSignalShows`.

**Cost:** On one seed each, crowds whose devices are all cut off from each other keep these shares.

| Crowd | Before | After | With the whole level |
|---|---|---|---|
| 14 at 28 to 33 dB-Hz, good fixes | 96.6% | 96.6% | 33% |
| 14 at 20 to 25 dB-Hz, good fixes | 84.0% | 83.4% | 3% |
| 20 at 15 to 20 dB-Hz, good fixes | 16.0% | 12.6% | 0.2% |
| 14 at 28 to 33 dB-Hz with GPS alone, availability | 96.3% | 92.9% | 75% |

**What failed:** The signal's whole level, in the last column, which would take every device that loses its witnesses past what "never worse than alone" allows. Half the level leaves one case open: a wrong
satellite that holds the signal's place back by just the ride. `OwnSignalTest.OpenTheWitnessedPlace…` shows that on the monitor alone. No scenario has.

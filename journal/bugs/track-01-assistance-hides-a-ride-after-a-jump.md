# Steps of the assistance hid a ride under a repeater

**Found by:** the developer `track`, a model, from a limit that docs/integrity.md admitted.

**How it showed:** A signal jumped to a repeater, the device rode to its antenna, and witnesses placed it there. After they had gone it rode off at 10 m/s, while the assistance
stepped back by 60 m every 6 s. Fourteen covered fixes broke their bounds, by up to 1.7 times.

**Cause:** An assistance that follows carried the witnessed place until it parted from the sensors' way by more than its wander. Steps smaller than the wander never let it part.
Clause (a) excepts a repeater with a ride and wrong assistance, and clause (b) does not. The docs said that this took a fault in every second, which was wrong.

**Fix:** Under the latch of clause (b), the assistance carries the place only once the signal has travelled since its last step or loss, which no repeater's does.

**Test:** `repeaters/assistance_hides_a_ride_after_a_jump.toml`, and `OwnSignalTest.AfterAJumpTheAssistanceCarriesThePlaceOnlyIfTheSignalHasTravelled`.

**Cost:** A sound device that has stood within about 100 m since a tunnel has a bound that grows by 100 m a second once its witnesses go. `canopyd --position` had that already.

**What failed:** On paper, sparing a signal that came back from the tunnel in its old place. A ride out and back puts the antenna there. Also on paper, taking a walker's
Doppler shifts for proof: a liar that covers the repeater for a few steps gives them too.

# A ride's reach was claimed under a repeater that hid the ride

**Found by:** the tester `riders`, a model, in a virtual run.

**How it showed:** A device rode at 50 m/s under a repeater, among peers that had gone deaf. Its claim `pool_ride` missed by up to a tenth in two
fixes. No bound broke.

**Cause:** The claim was made for any own signal whenever that signal was in doubt. Here the pool held only the repeater's signal, which shows no
ride. The peers gave no place, so under a moved signal the bound rested on the witnessed place and not on this reach.

**Fix:** The claim covers a moved signal only where the peers alone place the device, which is where the bound uses it. No fix changes.

**Test:** `repeaters/ride_under_a_repeater_among_deaf_peers.toml`.

**Cost:** None.

**What failed:** Where the peers do place the device, the own window still dates the ride, though a repeater's signal shows a ride only
through its delay. Four scenarios with abrupt starts of 25 to 100 m/s reached 0.43 of the claim at worst, so I left that as it is.

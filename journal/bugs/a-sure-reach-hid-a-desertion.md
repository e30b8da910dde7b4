# A sure reach hid a desertion

**Found by:** a reviewer, a model, who read [the change](../position/sure-reach.md) and built a world against it.

**How it showed:** Four devices under a repeater stood beside a hall whose link lost 40%. They rode 75 m away from it, and erred by up to 76 m under bounds of 68 m. One seed of four had three violations, and another a false claim `ride`.

**Cause:** The fellow riders were near and always answered, and the hall was far and often did not. So each rider learned that its radio was short, and stopped counting the hall's devices as within reach.
Their silence after the ride was then no desertion, and the antenna confirmed the old place. Only the failures' cause was wrong: it lay with the far devices, and not with their distance.

**Fix:** The sure reach is taken back. Counting silences by the longest range alone would not have done, since the schedule had also all but stopped asking those partners. The four seeds now reach 0.55 of a bound.

**Test:** `regressions/rides/far_partners_on_a_lossy_link_fall_silent.toml`.

**Cost:** Crowds with Wi-Fi's errors lose what it had won, which was 3 to 8 points.

# A wide repeater went unseen for some seconds after a ride

**Found by:** the tester `assessor`, a model.

**How it showed:** Six devices were under a repeater, and one rode 60 m in a second, so that five stood apart. Real daemons were then 217 m off, with a bound of 160 m.

**Cause:** The claim `no_repeater` rested on ranges that showed no five apart. They were some seconds old, and allowed for walking but for no ride.

**Fix:** The five may now form two parts, riders and the rest. Ranges count only within each part, and signals still count between them.

**Test:** `WideRepeater.IsNotExcludedByRangesFromBeforeARide`. All three of the tester's scenarios fail without the fix, and pass with it.

**Cost:** On two seeds of 45 s, the availability of `eight-riders` went from 100% to 48% and 84%, and its good fixes from 21% and 14% to 4% and 14%. `stragglers` was the same, and `station-20` and `small-rooms` moved by under 4 points either way. Three silent neighbours now put a huddle in doubt, where it took four. `FiveApart.OpenFourPlaces…` keeps the old assertions.

**What failed:** Adding 100 m/s for the age of each range was not built. It allows for any number of rides, and would leave no huddle a narrow bound, even with a list. That case was [mended later](several-rides-under-a-repeater.md).

**Further cost:** Twenty devices of which three are cut off went from 86% available to 44%, and 26 on a lossy link from 78% good fixes to 60%, each on one seed. The test of that link asked for 88%, and now holds 75%, so the run behind 78 and 60 was not exactly its own. Their tests keep the old limits as expected failures.

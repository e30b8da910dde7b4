# A rider came back to its stale place

**Found by:** `canopy hunt --threats narrow_ride`, on seed 7201.

**How it showed:** Two riders went 128 m at 100 m/s, beyond the reach of ranging, and came back a second and a half later. At the middle of a signal they were still about 20 m away. The claim `ride` was false by up to 1.17 times. No bound broke, since they were back by the fix.

**Cause:** A range limited the error at earlier times too, since a ride only lengthens the error of a place that was right. The test for that was that the layout had kept the place. But a place that no range reaches is kept whatever its device does.
The assumption is older than the hunt. Commit 8a684e8c passed this scenario on five seeds, and I did not trace what saved it.

**Fix:** After an epoch whose reach was 80 m or more, or unknown, a later range counts with the whole way that a ride can have gone between the solved instant and it.

**Test:** `regressions/rides/rider_comes_back_to_its_stale_place.toml`.

**Left:** A ride that leaves after one epoch's ranges and is back before the next one's changes its velocity three times within a second. The ranges do not show it.

# `canopy pool` moved a right start time after a new leap second

**Found by:** the tester `courier`, a model.

**How it showed:** With `LEAP SECONDS` 19 in the navigation file and true UTC starts, each receiver was told that its signal was 1.01 s later than its start time, and was moved. The trial had 48 fixes, and 66 without the leap second. No fix left its bounds in five trials.

**Cause:** One field held two time scales. The settings' start is UTC read by the built-in table. `pool` compared it with the signal's GPS time and stored that in its place, and the assistance then added the new leap second again.

**Fix:** `Receiver::start()` and `set_start()` are in GPS time, and are the only places that convert.

**Test:** `Pooling.ARightStartIsNotMovedAfterANewLeapSecondAndAWrongOneIsMovedToIt`.

**Cost:** None.

**What failed:** Nothing else was tried.

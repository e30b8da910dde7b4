# A grid of epoch -1 was not counted, and its segment was removed

**Found by:** the log's fuzzer, in CI.

**How it showed:** `fuzz.log` stopped on a segment that held a grid which the writer said it did not hold. The fuzzer needs eight
bytes of 0xff in the right place, so it came upon them in some runs of 15 s and not in others.

**Cause:** `LogWriter` counts the epochs of a segment by comparing each record with the one before, and began with -1 for "none".
A first record of epoch -1 was thus no epoch. Its segment counted as empty and was removed at the next start. No real clock gives
that epoch.

**Fix:** "None" is an empty `std::optional`, at open and in `write`. The latest epoch of a segment had a like marker, and is
optional too.

**Test:** `Log.NoEpochNumberIsTakenForNone`.

**Cost:** None.

**What failed:** The fuzzer had passed three runs before. A run of 15 s says little, so every fuzzer was then run for much longer.

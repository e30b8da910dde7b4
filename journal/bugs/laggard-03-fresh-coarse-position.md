# A fresh, coarse position line was ignored

**Found by:** the tester `laggard`, a model.

**How it showed:** A device 15 km from `--position` got true lines with a limit of 20 km around that place, and had no fix.

**Cause:** It came with [the fix of apps-04](apps-04-coarse-position-line.md), which went by the line's centre alone.

**Fix:** The constant place returns with a limit that takes in the line's circle as it was when new.

**Test:** `RoughPosition.ACoarseOneWidensThatLimitOnlyToItsOwnReach`.

**Cost:** One coarse line widens the limit until the next, by no more than its own.

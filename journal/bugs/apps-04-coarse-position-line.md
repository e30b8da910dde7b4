# One coarse position line widened the bound without end

**Found by:** the tester `apps`, a model.

**How it showed:** A line at the very place of `--position`, with a limit of 3,500 m, gave a bound of 377 km an hour later.

**Cause:** A line counted as outside the constant limit if any part of its circle was.

**Fix:** It counts as outside only if its centre is. That [caused a bug](laggard-03-fresh-coarse-position.md), so the constant limit now takes in the line's circle.

**Test:** `RoughPosition.ACoarseOneWidensThatLimitOnlyToItsOwnReach`.

**Cost:** None.

**What failed:** The tester proposed keeping a line only if all of its circle lies outside. A line 3,400 m off with a limit of 500 m would then give way to a constant limit that is probably false, so that was not built.

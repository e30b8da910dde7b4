# `canopy check --summary` wrote over any file

**Found by:** the tester `keeper`, a model.

**How it showed:** A scenario or a run's own record became a summary.

**Cause:** This writer was missed when the others were guarded.

**Fix:** Only an earlier summary is replaced.

**Test:** `Results.NoCommandWritesOverAFileOfAnotherKind`.

**Cost:** None.

**Tried:** Nothing else was tried.

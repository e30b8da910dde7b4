# One unreadable sector stopped the daemon for good

**Found by:** the tester `device`, a model.

**How it showed:** With reads of one old segment failing, every start ended with exit code 2, and `canopy log` printed nothing.

**Cause:** A segment was read whole, and any error was passed on.

**Fix:** A segment is read page by page. A page that fails with a disk's or file system's error counts as damaged bytes, which the
reader passes over and reports. A damaged segment is kept for its usual time, since the error may pass. A lack of permission is
still an error.

**Test:** `Damage.ABadSectorCostsOnlyTheGridsInIt` and `Damage.ASegmentThatCannotBeReadForAWhileIsKept`.

**Cost:** Eight reads for a segment in place of three. Not measured. A stored state in the bad page is lost, and the one before it
counts, as on an old disk.

**Tried:** Nothing else was tried.

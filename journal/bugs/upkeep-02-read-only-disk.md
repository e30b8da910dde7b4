# A daemon could not restart on a disk that had gone read-only

**Found by:** the tester `upkeep`, a model.

**How it showed:** 15 of 15 starts exited with 2, where a full disk gives fixes from the peers' grids.

**Cause:** Any failure of the test for write access was taken for bad input.

**Fix:** A read-only file system counts as a failing disk.

**Test:** `Damage.ADiskThatHasGoneReadOnlyIsAFailingDisk`.

**Cost:** None.

**Tried:** Nothing else was tried.

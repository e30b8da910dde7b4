# A daemon followed its segment out of the data folder

**Found by:** the tester `upkeep`, a model.

**How it showed:** After `mv log/* archive/`, 18 of 18 published grids were not in the log.

**Cause:** A sync tested only that the file still had some name.

**Fix:** It tests that the file still has its own name. A moved folder ends the daemon, as a deleted one does.

**Test:** `Damage.SegmentOrFolderMovedWhileItIsWritten`.

**Cost:** One `stat` for each sync. Not measured.

**Tried:** Nothing else was tried.

# A running daemon deleted segments that were restored into its folder

**Found by:** the tester `operator`, a model.

**How it showed:** A backup was copied in with `cp -n`. As its own segment filled, the daemon deleted all 36 restored grids.

**Cause:** When `create` failed because the name was taken, the writer cleaned up as after any failure, and removed that name.

**Fix:** A segment joins the writer's list only once it has been made. If the number is taken, the writer goes on past the highest
in the folder, and withholds no grid. The manual now gives the steps of a backup and a restore.

**Test:** `Damage.SegmentsRestoredUnderARunningWriterAreKept` and
`Damage.ABackupCopiedIntoAnEmptyFolderHoldsItsEpochsAndItsState`.

**Cost:** One listing of the folder after a failed `create`. Not measured.

**Tried:** Nothing else was tried.

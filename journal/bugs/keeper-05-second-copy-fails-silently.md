# The record's second copy failed in silence

**Found by:** the tester `keeper`, a model.

**How it showed:** With the folder of `--key-record` absent, an erased data folder undid a revocation.

**Cause:** Every error of that write was swallowed.

**Fix:** The folder is made, and a copy that cannot be written is reported once.

**Test:** `Keys.ASecondCopyThatCannotBeWrittenIsReported` and `Keys.ARunningDaemonWritesItsRecordOverARestoredCopy`.

**Cost:** None.

**Tried:** Nothing else was tried.

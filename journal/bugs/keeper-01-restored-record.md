# A backup that was copied back under a running daemon undid a revocation

**Found by:** the tester `keeper`, a model.

**How it showed:** The restored second copy of the record stayed stale, and once the data folder was restored too, the revoked
device was in 20 of 20 fixes.

**Cause:** The daemon noticed a deleted copy, but not a replaced one.

**Fix:** It compares each copy's content at every check and when it stops. It also makes the folder of the second copy.

**Test:** `Keys.ARunningDaemonWritesItsRecordOverARestoredCopy`.

**Cost:** Two small reads every 2 s, off the device's thread. Not measured.

**Tried:** Nothing else was tried.

# A migrated key file made a device forget a replaced operator's key

**Found by:** the tester `upgrade`, a model.

**How it showed:** On a restored data folder the device went back to a lost key, and 0 of 15 fixes were pooled.

**Cause:** The key file's account of the key replaced the record's, which alone named the lost key as an earlier one. The two copies of the record then had no order.

**Fix:** The earlier keys of both accounts are kept. `reconcile` also learns them, so that its key files name them.

**Test:** `KeyUpgrade.AMigratedKeyFileLeavesARecordTheLostKeyThatItHasReplaced`.

**Cost:** None found.

**What failed:** Nothing.

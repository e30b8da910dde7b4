# One flipped bit in the record banned a sound member

**Found by:** the tester `keeper`, a model.

**How it showed:** A revoked 3 became 2, and was merged into the sound copy.

**Cause:** The record had no checksum.

**Fix:** It ends with a hash. A damaged copy is passed over, and written again from the other.

**Test:** `Keys.AFlippedBitInOneCopyOfTheRecordBansNoOne`.

**Cost:** 33 bytes.

**Tried:** Nothing else was tried.

# A second restore started a cancelled generation, and revoked a sound signer

**Found by:** the tester `steward`, a model.

**How it showed:** The operator restored an old backup and made a new key. Weeks later it restored a newer backup, whose pending key had never started, and reconciled with the fleet's list.

**Cause:** The fleet's key did not name the folder's, so `reconcile` took its list for a thief's.

**Fix:** A device's record is now believed if its term is the higher, since it has that from a key file. With a list alone, the bug is open.

**Test:** `EndedKeys.OpenASecondRestore…` requires the first, and has the second as an expected failure.

**Cost:** None.

**What failed:** Believing a list in the same way was rejected on paper. It states its own term, so a thief of the first key can sign its twin.

# A second restore started a cancelled generation, and revoked a sound signer

**Found by:** the tester `steward`, a model.

**How it showed:** The operator restored an old backup and made a new key. Weeks later it restored a newer backup, whose pending key had never started, and reconciled with the fleet's list.

**Cause:** The fleet's key did not name the folder's, so `reconcile` took its list for a thief's.

**Fix:** None yet.

**Test:** `EndedKeys.OpenASecondRestore…`, an expected failure.

**Cost:** None.

**What failed:** Believing any record of a higher term, which a device has from a key file, mended this case. But `Revocation.IsFinal…` then found a replaced key's generation in force, in its history 7, so it was undone. A list cannot be believed in that way at all: it states its own term, and a thief of the first key can sign its twin.

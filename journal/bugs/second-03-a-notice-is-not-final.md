# A revocation from a notice lapsed under the operator's next key

**Found by:** the tester `second`, a model.

**How it showed:** A device was revoked during a pending `roll --operator-key`. Another heard the notice, and then got the roll's earlier files. It cleared `members_old`,
and from the roll on all 17 fixes named the revoked device.

**Cause:** A notice counts only against its signer's generations, and the device could check only the old key's.

**Fix:** While a key is being replaced, its notices also carry the successor's public key and signature, and the record holds them against both.

**Test:** `Keys.ANoticeFromAPendingRollOfTheOperatorsKeyHoldsUnderTheNewKeyToo`.

**Cost:** 96 bytes more in those notices.

**Tried:** Nothing else was built. Comparing revisions, or naming the successor without its signature, would let a thief of the old key revoke devices under the new one.

**Checked later:** With the successor ignored, the test fails.

**Since then:** A notice's revocations are final under every key. The open case's twin is `Keys.ADeviceFromBeforeARevocationHasTheSameFiles…`. See [Key lists in one order](../system/key-lists-in-one-order.md).

# A revoked id counted as an anchor

**Found by:** the tester `notary`, a model.

**How it showed:** Three revoked riders passed for anchors 800 m away in 13 of 13 bounds.

**Cause:** A device dropped only anchors whose id had a role or a key, and a revoked id has neither.

**Fix:** It drops revoked ids too, so a stolen anchor can be revoked like any device.

**Test:** `Shelves.NoMemberCountsAsAnAnchor`.

**Cost:** None.

**What failed:** Nothing.

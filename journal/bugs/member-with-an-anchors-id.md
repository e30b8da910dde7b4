# A member's range could count as an anchor's

**Found by:** a review of the journal, by a model.

**How it showed:** It was read and not run. A rider that was certified under an id in the bulletin's list of anchors would pass for a surveyed place.

**Cause:** Only the signer compared the two lists.

**Fix:** A device drops each anchor whose id its member list gives to anything else, and does so again with each new list.

**Test:** `Shelves.NoMemberCountsAsAnAnchor`.

**Cost:** None.

**What failed:** Nothing.

# A device that had moved refused its new network's bulletin

**Found by:** the tester `janitor`, a model.

**How it showed:** Both networks' signers had the id 60001. The device said that it had had a later bulletin, and had no ephemerides.

**Cause:** The log's marks named a signer and no network.

**Fix:** They name the operator's latest key, in an entry that earlier releases pass over. A keyring without that key starts with no marks.

**Test:** `Shelves.MarksOfAnotherNetworkKeepNothingOut`.

**Cost:** A device that was off through a whole change of the operator's key has only its kept heads against an older bulletin.

**What failed:** Nothing.

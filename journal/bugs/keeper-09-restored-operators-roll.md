# An operator's roll from a backup brought the leaked key back

**Found by:** the tester `keeper`, a model.

**How it showed:** The holder of the replaced key was in 12 of 21 fixes.

**Cause:** The list's new signer had no record, and nothing looked at its first generation's key.

**Fix:** A list by a signer that is new to the device does not bring back a generation of a replaced key. See
[keeper/06](keeper-06-roll-from-a-restored-list.md).

**Test:** `Keys.ARollFromARestoredListBringsNoEndedKeysBackAndRepeatsNone`.

**Cost:** None of its own.

**Tried:** Nothing else was tried.

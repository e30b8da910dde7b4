# A key command that failed had already changed the folder

**Found by:** a model that followed the manual's steps for a restore, and again by the tester `custodian`, a model.

**How it showed:** The backup lacked an operator's key. With a device's list copied in, as the manual said, `roll --operator-key` failed, and yet added a key to `operator.key`.

**Cause:** Each file was replaced as soon as it was made, and the list was signed last. A failed write likewise left a new key, some new key files, or a list without its key files.
The manual did not say that the devices' list is of no use without its key.

**Fix:** All of a command's files are written as drafts, and renamed only when all are whole. A list whose key is missing is refused at once, with the steps. `canopy keys show` gives
a list's ids, which those steps need.

**Test:** `Keys.ACommandThatCannotWriteOneOfItsFilesChangesNone` and `Keys.TheDocumentedStepsRestoreABackupThatLacksAnOperatorsKey`. Both failed before the fix.

**Cost:** `roll --operator-key` needs room for a second set of key files while it runs, and a command syncs the disk once more. A kill or a disk's error among the renames can still leave some
files new. Running the command again mends that.

**What failed:** Nothing else was tried.

**What was rejected:** Letting `roll --operator-key` go on from the device's list. No key of the operator's vouches for that list, so the command would sign whatever a thief had put on the device.

**Since then:** `canopy keys reconcile` goes on from a device's list, and prints what it adds for the operator to read first. See [Key lists in one order](../system/key-lists-in-one-order.md).

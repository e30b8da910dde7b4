# An operator's key that the backup lacked was never replaced

**Found by:** the tester `caretaker`, a model.

**How it showed:** The operator lost a folder after `roll --operator-key`, restored an earlier backup, and replaced the key again. A list from the lost folder was still
taken, and revoked a sound device for good.

**Cause:** A list replaced only the keys that it or the key file named.

**Fix:** The record keeps each key's network, which is the oldest key that its list names, and the number of the first generation seen from it. A key that is obeyed for the first time replaces
those of its network that came earlier. Whatever the dates, a list is ignored if the key file has gone on to another successor than the list's.

**Test:** `Keys.ANewOperatorsKeyReplacesThoseThatTheBackupLacks`, `Keys.ALostOperatorsKeyWithALaterDateYieldsToTheKeyFile` and the seeded
`Revocation.ANewOperatorsKeyEndsAllEarlierOnesInAnyHistory`, which restores both of the operator's files, failed before the fix.
`Keys.TheFilesOfAnotherNetworkOrOfALostFolderLockNoDeviceOut` guards against a wider rule.

**Cost:** Two networks that were made from one shared key count as one. A device that is given the files of the later one must have its record deleted to go back.

**What failed:** Comparing the dates at every list let a thief of the old key end its successor (`Keys.AThiefsDatesDoNotEndTheNewOperatorsKey`).

**What was rejected:** Replacing every other trusted key would let another network's files, or late ones, lock a device out.

**With its own key file,** a lost key that the device had never seen was still obeyed, and its revocations were final. A key that is new to a device is now ignored if it is older than
one that the device obeys and that its list does not tell of. That one's date counts for no later than the device's clock when it first saw it, so neither a fast clock nor a thief's
date blocks a recovery. `Keys.ALostOperatorsKeyThatADeviceNeverSaw…` failed before that. `Keys.ALostOperatorsKeyWithALaterDate…` now has dates that are ahead of the device's clock:
with past ones, it had the inputs of this bug.

A recovery from a machine whose clock is behind the lost key's date is now refused, with the reason, until the key is replaced again by a right clock. A device whose own
clock was behind both dates cannot tell the keys apart, and obeys its key file.

**Since then:** Terms in the key file order the keys in place of dates, and `canopy keys reconcile` mends a backup. See [Key lists in one order](../system/key-lists-in-one-order.md).

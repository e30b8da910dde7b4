# The operator's next list put a straggler back on the retired shared key

**Found by:** the tester `sensors`, a model.

**How it showed:** A device had the upgrade's list but not its own key file. Given the next list, signed only with the new
operator's key, it cleared `members_old` and shared 11 fixes each way with a revoked holder of the shared key, an hour after the roll.

**Cause:** The fix of [keeper/02](keeper-02-shared-key-ignores-list.md) treated a list that the shared key had not signed as no
list. With no list the shared key had no end, whatever the record held, so deleting `members` did the same.

**Fix:** Such a list is refused, as it is under a device's own key. The shared key without a list is refused once the record
holds a list that it has signed. The reproducer now counts 0 fixes each way.

**Test:** `Keys.ASharedKeyThatHasTakenAListNeverGoesBackToHavingNone` and `Keys.ASharedKeyIsNotUsedBesideAListThatItHasNotSigned`.
Both failed before the fix.

**Cost:** A device that starts with a shared key beside another network's list has no peers until that file is removed.
A running daemon that never had a list of the shared key cannot check a later one: it reports `members_old`, and keeps the key until a restart.

**Tried:** Nothing else was tried. The check of the record alone would miss a device that never had the upgrade's list.

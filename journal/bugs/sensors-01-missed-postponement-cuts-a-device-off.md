# A device that missed a roll's postponement is cut off by the latest list (open)

**Found by:** the tester `sensors`, a model.

**How it showed:** A roll was postponed, and after its first time a device was revoked. A device that got the first list and the
third pooled in 0 of 12 fixes, and said `wrong_key`. With the second list too, it pooled in all 12.

**Cause:** The fix of [keeper/06](keeper-06-roll-from-a-restored-list.md) reads a roll's number as the time at which the roll before
it was replaced. `revoke` and `roll` number a pending roll afresh, so the third list looks like one made from a backup that
overlooks a roll. The device drops the generation that all use, and keeps the abandoned one.

**Fix:** None yet. A restore followed by as many commands gives the same list, so no rule on the device can tell the two apart. The list
must name the rolls that it knowingly abandoned, which changes its format. Until then the device errs on the side of keeping
retired keys retired. A restart helps: the device then uses the roll's keys, and its peers answer under those (12 of 12 fixes
pooled, with `--peers`; multicast was not measured).

**Test:** `Keys.ADeviceThatMissedARollsPostponementUsesTheKeysOfTheRest`, an expected failure.

**Cost:** None, since nothing has changed.

**Tried:** Three ways were thought through, and none was built. Believing a list that skips a revision lets a restore bring retired keys
back. Counting a pending roll's number up by one lets a restore repeat keys, as in [keeper/07](keeper-07-restored-list-repeats-keys.md).
Changing to the roll's keys at once would, after a real restore, cut the device off from every peer that lacks the new list.

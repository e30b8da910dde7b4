# A second loss of the operator's key left devices without the keys in force

**Found by:** the author of `reconcile`'s tests, a model.

**How it showed:** A device kept a disputed generation through one recovery. The operator then lost that recovery's key too, and the device pooled only by unicast until the next roll.

**Cause:** A device kept only its last complete list, and the secrets for it. A recovery's list is not complete, so nothing was left of the generation that it started.

**Fix:** The device also keeps the last such list, as `members.interim`, and locks the secrets of all keys in use. It takes from that list only the generation that the new list names as in force and lost.

**Test:** `Reconcile.ADeviceKeepsItsKeysThroughASecondRestore…`. As an expected failure it also wiped the device's locked secrets, which the fixture keeps in the operator's folder. It now restores only the operator's files.

**Cost:** One more copy of the list, on devices that have been through a recovery. A third loss before any complete list still leaves only unicast.

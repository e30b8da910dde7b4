# A reconciled list put a stolen key back in force on a device that was behind

**Found by:** the tester `steward`, a model.

**How it showed:** A device was off while a stolen operator's key was replaced. The operator then lost the new key and reconciled. With the latest files, the device used the stolen key again for a day, and took the thief's bulletin.

**Cause:** For a lost generation, a device used the last keys that it had. It never asked whether they were that generation's.

**Fix:** It keeps no keys that the generation in force has come after, by the list's history or by the terms. The same rule ends a sibling: a device on a thief's roll kept it through a second change of the operator's key.

**Test:** `EndedKeys.DoNotStandIn…` and `EndedKeys.OfAThiefsRoll…`.

**Cost:** Such a device starts early on the next keys, by unicast.

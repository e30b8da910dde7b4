# After a second `roll --operator-key`, devices refused every list

**Found by:** the tester `operator`, a model.

**How it showed:** The roll was typed again to move its time. A later revocation was refused as "signed only with a replaced key".

**Cause:** The second roll dropped the pending key for a third, and devices that had seen its signature take no list without it.

**Fix:** While a new operator's key is pending, the command keeps it, moves the time and says so. `operator.key` also never loses
a key now, since the list beside it may be an old copy.

**Test:** `Revocation.IsFinalInAnyHistory`, which plays seeded random sequences of commands, late files, restarts and restored
backups: the latest list of an operator who has not gone back must always be taken.

**Cost:** If the pending key leaks too, it can be replaced only once it has started.

**Tried:** Signing with the abandoned key as well needs a third signature, which daemons in the field cannot read.

# A changed key file let an old member list back in

**Found by:** the tester `operator`, a model.

**How it showed:** A device refused revision 1, got a new key file, and then took revision 1. The revoked device's grids were in
14 of its next 16 fixes.

**Cause:** The device remembered one revision, tied to the newest operator in its key file, and forgot it when that changed. It
never remembered who was revoked.

**Fix:** `ListRecord` holds the whole rule. It keeps the revoked ids, and for each operator's key its highest revision and
generation and whether it has been replaced. It forgets nothing, and the revoked ids are masked out of every keyring, a shared
key's too.

**Test:** `Revocation.IsFinalInAnyHistory`, which plays seeded random sequences of commands, late files, restarts and restored
backups.

**Cost:** A device that moves to another network may need its record deleted. So does one to which a thief of the operator's key
has given a list that revokes sound members. An older daemon calls the new record damaged.

**Tried:** Forgetting the record when the key file shares no operator with it was considered. A device that was off for a whole
roll would then take its own old backup for another network.

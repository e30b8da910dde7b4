# A device that was revoked during a pending roll read multicasts after it

**Found by:** the tester `operator`, a model.

**How it showed:** The revoked device opened 42 of 42 messages after the roll.

**Cause:** The earlier list had already given it the pending generation's group key.

**Fix:** `revoke` gives a pending generation a new number, and so new keys. Devices with the earlier list fall back to the old
keys for the roll's ten minutes.

**Test:** `Revocation.IsFinalInAnyHistory`, which plays seeded random sequences of commands, late files, restarts and restored
backups.

**Cost:** A revocation during a pending roll must reach every device by ten minutes after the roll.

**Tried:** Changing only the group key would keep unicasts working, but a wrapping key may hide only one value: two would give the
new key away.

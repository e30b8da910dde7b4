# The audit could not read multicasts after a revocation

**Found by:** the audit of promises, in `field-lies` on 518eafaf with the seed 91101.

**How it showed:** From the revocation on, 21,239 grids seemed used though never delivered, and 141 sent though never synced.

**Cause:** [A revocation now changes the key of multicasts](caveat-w22-revoked-device-reads-multicasts.md). The field bench went on reading them with the old key, and without a check, so it recorded nothing or garbage. That fix caused this, and the audit had not been run since.

**Fix:** The bench also reads with the keys of the present member list, and tries those first.

**Test:** The audit's scenario `field-lies`, which takes three minutes in real time and is not in CI.

**Cost:** None to a device.

**What failed:** With the new keys alone, 21 grids of a revoked device went unread. Its neighbours had used them in the second before they read the list.

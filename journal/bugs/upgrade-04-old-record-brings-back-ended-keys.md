# Reconciling with a record of b367a66 brought back ended keys

**Found by:** the tester `upgrade`, a model.

**How it showed:** With a roll pending, the reconciled list had the backup's generation 0 in force, whose key a revoked device held.

**Cause:** That record has only the list's last generation, and the one in force in a separate field, which was thrown away because it names no issuer.

**Fix:** The field is used. Its issuer is the key whose first generation was the latest before it, since that release numbered generations by their dates. For the same reason, all lower numbers are past.

**Test:** `KeyUpgrade.AnOldRecordWithAPendingRollTellsWhichGenerationIsInForce`, on files that b367a66 wrote.

**Cost:** None found.

**What failed:** Refusing such a record was rejected: it may be all that the operator has.

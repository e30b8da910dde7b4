# A late list of an abandoned roll undid a revocation

**Found by:** the tester `upkeep`, a model.

**How it showed:** A device went from revision 4 back to 2, which alone had the signature of a key that the operator had
abandoned.

**Cause:** A list by a newer operator's key overruled any revision.

**Fix:** The same rule as for [operator/01](operator-01-key-file-undoes-revocation.md): no list may have a member that is known to
be revoked. A second roll also abandons no key now.

**Test:** `Revocation.IsFinalInAnyHistory`.

**Cost:** None of its own.

**Tried:** Nothing else was tried.

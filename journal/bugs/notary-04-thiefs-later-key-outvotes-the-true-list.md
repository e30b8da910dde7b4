# A thief's later key outvoted the operator's lost one

**Found by:** the tester `notary`, a model, who read the first fix of `reconcile`.

**How it showed:** An old backup was reconciled with a true list and a thief's. The thief's signer was certified, and the true one revoked.

**Cause:** The highest term had the say, and a list states its own term.

**Fix:** A key that only a list names must show the signature of each other lost key. Otherwise the command refuses and asks for records, whose keys come from key files.

**Test:** `Reconcile.AsksForRecordsWhereListsHaveRivalKeys`.

**Cost:** True lists from before and after an earlier recovery are refused too, without `--trust`.

**What failed:** No rule can choose between the two lists: each is signed by the stolen key and by one that the folder has never seen. Believing neither would revoke the true signers for good.

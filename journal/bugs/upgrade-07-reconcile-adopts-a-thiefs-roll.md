# `reconcile` put a thief's generation in force, and gave the stolen key another day

**Found by:** the tester `upgrade`, a model.

**How it showed:** After `roll --operator-key`, the operator reconciled with a device that the thief had rolled. Every device that got that list changed to the thief's keys at once, and 0 of 22 fixes were pooled.

**Cause:** Accounts were merged one by one, and each could set the generation in force, even one of a replaced key. Any conflict ordered a roll at the default time.

**Fix:** Only lists that continue the folder's newest key have a say, and of those only the highest term. `succession_of` decides among them at once. The default time of a roll is never later than a pending change of key.

A restored backup that has forgotten a true roll gives the same files as the theft. Cancelling the roll would there send every device back to ended keys. So the list names such a generation as *disputed*: a device that has it keeps it until the roll, and no other starts it.

**Test:** `Reconcile.NeitherAdoptsNorCancelsAThiefsRollAndKeepsTheStolenKeysEnd`, and invariants in the random histories.

**Cost:** The misled device does not pool with the rest until the new key starts, which `--at` can bring forward. After the twin's restore, a spare device has the backup's generation until then.

**What failed:** Disputing all generations of the replaced key kept its pending rolls alive too, and failed three older tests. Only the one in force by the operator's clock is disputed now.

# After a restore during a change of key, no key files were written

**Found by:** the tester `janitor`, a model.

**How it showed:** `reconcile` asked only for the list, and no device pooled after the roll.

**Cause:** Only the command that made a key wrote the files, and a backup has none.

**Fix:** `reconcile` and `roll` write them whenever their list changes the operator's key. A plain `roll` also keeps that change's time by default.

**Test:** `Keys.APlainRollKeepsTheTimeOfAPendingOperatorsKey…` and `Reconcile.RunAgainAfterAKill…`.

**Cost:** Unchanged key files are written again.

**What failed:** Nothing.

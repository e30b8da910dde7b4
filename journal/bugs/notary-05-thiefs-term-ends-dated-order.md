# `reconcile` went on from a thief's term of the year 2077

**Found by:** the tester `notary`, a model, who read the first fix of `reconcile`.

**How it showed:** All later terms were counts again, so two copies of the folder tied.

**Cause:** Any term that a clock can give was believed, from a list as from a record.

**Fix:** A list's term counts only up to about 12 days after the present. A true key from a faster clock is learnt from a device's record.

**Test:** `Reconcile.DoesNotGoOnFromAListsTermInTheFuture`.

**Cost:** After a key of the operator's own under a fast clock, terms are counts until that date.

**What failed:** Nothing.

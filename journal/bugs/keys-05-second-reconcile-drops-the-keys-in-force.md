# A second `reconcile` after a lost list cost every device the keys in force

**Found by:** a model that ran `Revocation.IsFinal…` on other seeds, in history 143.

**How it showed:** A device dropped its generation and started early on the next.

**Cause:** A folder that does not know what is in force names a made-up generation, which devices knew by its key's lack of a term. The next `reconcile` gave that key a term, so every device seemed to be behind.

**Fix:** Devices also know that generation by its start, which is zero.

**Test:** `Reconcile.RunAgainAfterALostList…`.

**Cost:** None.

**What stays:** Five of 24 sets of those histories stop where a device that was behind has no keys until the roll. That is [the chosen refusal](steward-03-reconcile-revives-an-ended-key.md), which the test does not foresee. The default set has no such case.

# One device's faster link raised every device's budget

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** With a `link` event on a device 5 km away, a truth that was edited to 800 kbit/s passed a budget of 60.

**Cause:** The rule never asked whom the event had drawn.

**Fix:** Only a device that the event drew, and that is therefore told the larger budget, may use it.

**Test:** `Promises.OverABudgetThatAnEventRaisedOnlyForOthers`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.

# A link of the report could lose to the address of an earlier selection

**Found by:** a model, from a browser test that timed out on a loaded machine.

**How it showed:** A click on "Worst venue" just after another choice left the page where it was. It was seen once.

**Cause:** Read, not traced: the page writes a selection to its address after a delay. If that came between the click and the event that follows it,
the link's address was overwritten.

**Fix:** A click on a link cancels that timer.

**Test:** `test_a_link_leads_to_the_worst_venue` showed it, but only by chance of timing.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.

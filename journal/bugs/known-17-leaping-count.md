# A ranging count that leapt ahead dated ranges too fresh

**Found by:** a model that read the journal's admitted limits.

**How it showed:** With results 0.5 s late, a count that leapt by 0.4 s gave dates that were 0.4 s too fresh. At 100 m/s that is 40 m of a rider's bound. No run of whole devices showed it.

**Cause:** A stamp up to 0.5 s after its request passed for that of a busy radio, which gives the same results.

**Fix:** A stamp counts only up to 100 ms after its request. A later one gives a distance with the request's date, which is never too fresh.

**Test:** `StampClock.ACountThatLeapsAhead…`.

**Cost:** A busy radio's very late exchanges give no clocks, and count as up to that much older. `Survey.OpenExchangesThatStartVeryLate…` keeps the old assertion. A leap of under 100 ms still passes.

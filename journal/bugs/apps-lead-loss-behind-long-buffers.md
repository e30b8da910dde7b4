# A loss behind buffers of 512 ms was never made up

**Found by:** the tester `apps`, a model.

**How it showed:** Seen once: after a loss of 1,024 ms a strong device had no fix for the rest of its run.

**Cause:** Any gap of over 500 ms between arrivals began a new window, so no window ended and no loss became a gap.

**Fix:** A gap is a stall only if it is also a quarter longer than the usual one between buffers.

**Test:** `ArrivalClock.ALossBecomesAGapBehindBuffersOfOverHalfASecondToo`. It was not rerun on a real daemon.

**Cost:** None for shorter buffers. Buffers of over 700 ms still count as stalls.

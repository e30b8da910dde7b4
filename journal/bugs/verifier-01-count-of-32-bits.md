# A ranging count of 32-bit nanoseconds ended pooling for good

**Found by** the tester `verifier`, a model. The release 0.2.0 pooled.

**How it showed.** Prompt radios counted with the samples and wrapped every 4.29 s. From about 14 s no fix was pooled. Periods of 3 to 5.5 s were struck, and one of 3.05 s passed for a short count by turns.

**Cause.** A clock became foreign only after 16 impossible stamps in a row, and only those of a lap's first 1.29 s were impossible. It stayed the oscillator's, so its ranges seemed ever older.

**Fix.** Two stamps in a row that step back by over 3 s, from under 6 s, make it foreign at once. A count that stays under 3.5 s is [dated by the requests](stopwatch-03-count-that-wraps-within-3-s.md), until it passes 4 s.

**Test.** `StampClock.ACountOfAnyPeriod…` tries periods from 2 to 8 s at three origins, and failed before the fix. `OffsetStamps.DevicesPoolThough…` now has this period too. In the tester's script all 114 fixes of the last 20 s are pooled, asked or unasked.

**Cost.** A radio that ranges unasked, and wraps every 3 to 3.5 s, gives no ranges.

**What failed.** Calling every such count foreign dated one that was 10 s late from the first as fresh. The rule now holds only for a count that was taken for the oscillator's.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. `StampClock.DatesEveryExchangeOfACountOfAnyPeriod…` loses no result, at any period and pace.

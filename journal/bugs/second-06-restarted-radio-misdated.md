# A ranging radio that restarted was misdated for good

**Found by:** the tester `second`, a model. The second fix of `sensors-03` caused it.

**How it showed:** Twelve radios were off for 12 s and then counted from zero. No fix was pooled again.

**Cause:** A step back after a pause was taken for one wrap, and the rest of the pause for a backlog. With no period known, the results waited for a wrap that never came.

**Fix:** A backlog loses no results, so a count that stops short of its period and returns near zero has restarted. With no period known, the wait ends once the count
has come as far again, and a count past 30 s is taken to have restarted at once. After any such pause the results are matched to the requests again.
The new test also showed that a wrap which left a count under 6 s behind made it the oscillator's. A foreign clock now needs a stamp within 1 s for that.

**Test:** `StampClock.ARadioThatRestartsIsDatedRightAgain`.

**Cost:** In a radio that ranges unasked, a backlog is missed if it begins within a pause that loses results and ends just after a wrap, or just at the first
wrap of a count that is longer than 30 s. A restart just at the end of a period, or with no exchange for 3 s, is still taken for a backlog there.

**What failed:** Nothing else was tried.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. The test is `StampClock.ARadioMayRestartItsCount`.

# A ranging radio whose count starts late never gives a range

**Found by:** the tester `sensors`, a model. The fix of `outputs-01` caused it.

**How it showed:** Radios counted from zero, 8 s after the first sample. Every result was prompt, but no fix was pooled, and
nothing said why.

**Cause:** A clock that is behind looks like a backlog, and results over 6 s old are dropped.

**Fix:** `RequestMatch` finds the one offset at which every result answers a request for the same peer. Requests at an even pace match at many offsets, so
while the offset is in doubt, the device leaves out half of its turns by lot, until 32 results have matched.

**Test:** `StampClock.ACountThatStartsAfterTheDeviceGivesDistances`.

**Still open:** A radio that ranges unasked, as a file of recorded lines does, and so the tester's script. Its inputs are those of a backlog on the right clock, and the
bound wins. `StampClock.OpenACountThatStartsLateAndRangesUnaskedGivesDistances` is an expected failure.

**Cost:** A radio whose results could answer older requests ranges at half its rate and gives no ranges, for up to 32 results. That happens to one that starts late, and
after a silence as long as its count's period.

**What failed:** Accepting the last offset that survives. Offsets that point into the past, where no turn was left out, survive for up to two minutes.
Proving every foreign clock by lot doubled the bounds of `resting_without_the_time` for 15 s, since its thin link allows few exchanges.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. `StampClock.ACountThatStartsAfterTheDevice…` loses no result.

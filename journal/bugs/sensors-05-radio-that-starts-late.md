# A ranging radio whose count starts late never gives a range

**Found by:** the tester `sensors`, a model. The fix of `outputs-01` caused it.

**How it showed:** Radios counted from zero, 8 s after the first sample. Every result was prompt, but no fix was pooled, and
nothing said why.

**Cause:** A clock that is behind looks like a backlog, and results over 6 s old are dropped.

**Fix:** `RequestMatch` finds the one offset at which every result answers a request for the same peer. Requests at an even pace match at many offsets, so
while a clock is not known to be the oscillator's, the device leaves out half of its turns by lot, until 32 results have matched.

**Test:** `StampClock.ACountThatStartsAfterTheDeviceGivesDistances`.

**Still open:** A radio that ranges unasked, as a file of recorded lines does, and so the tester's script. Its inputs are those of a backlog on the right clock, and the
bound wins. `StampClock.OpenACountThatStartsLateAndRangesUnaskedGivesDistances` is an expected failure.

**Cost:** A radio with a foreign clock ranges at half its rate for its first 8 s. It gives no ranges in that time if its first result came over a second after the
first request, nor for 8 s after a silence as long as its count's period.

**What failed:** Accepting the last offset that survives. Offsets that point into the past, where no turn was left out, survive for up to two minutes.

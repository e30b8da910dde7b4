# Lots from before a wrap proved a wrong offset

**Found by** the developer `time`, a model, in a sweep of unit runs for [prober-02](prober-02-busy-ranging-radio.md). It was not run on live daemons.

**How it showed.** A radio answered requests on a count that wraps every 4 to 8 s, mostly with results that were late from the first. In 32 of 24,000 runs its ranges were dated seconds too early, by up to 20 s, for good.

**Cause.** At a wrap every new offset inherited the lots of the best old one, less ten. Eleven more hits could then finish the proof, and one of hundreds of wrong offsets gets those now and then. The first of several that tied won.
A late start could also rule out the true one.

**Fix.** Only offsets that go on from the old one, within 3 s, inherit its lots. None do after a followed match has missed. A proof waits while another offset has as many lots.

**Test.** `Survey.LotsFromBeforeAWrapProveNoWrongOffset` failed before the fix, and passes. So do all 24,000 runs.

**Cost.** A radio with such a count, a backlog and 10% of late starts is dated a little less often: 38% of runs within 40 s with one peer, where it was 43%.

**What failed.** Nothing else was tried.

**Since then.** [A result echoes its request](../system/range-echoes-its-request.md), and the guessing above is gone. The test is `Survey.ABusyRadioIsDatedRightAcrossWraps…`.

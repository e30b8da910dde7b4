# A wall clock that is just too slow hides the delay of live samples (open)

**Found by:** a model that listed the manual's promises and caveats, as its caveat W3.

**How it showed:** Only in a test on a fake clock. The samples lag the antenna by 150 ms, no `--sample-delay-s` is given, and the wall clock is 300 ms slow at a limit of
200 ms. The stated deadline is then 347 ms after the window.

**Cause:** The daemon bounds the delay by the wall clock's time less the signal's, plus the limit. A slow clock takes from that bound. Once it is slow by the limit and the
whole delay, the bound is negative and every epoch is `missed`. In between, the deadline is late by up to the delay.

**Fix:** None is possible without the option. A delay of 50 ms and a clock that is 200 ms slow give the same inputs, and there the deadline is true. The sample
configuration names the option.

**Test:** `DeviceBehindARadio.OpenStatesATrueDeadline…` is an expected failure, and its neighbour holds the deadline within the limit.

**Cost:** None.

**What failed:** [The deadline's design](../system/deadline-from-evidence.md#late-samples) weighed four defaults. Always allowing the longest delay, 0.5 s, would cost every live
daemon nearly all of its peers' signal, and was not tried.

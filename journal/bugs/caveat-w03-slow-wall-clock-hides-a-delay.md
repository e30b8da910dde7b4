# A wall clock that was just too slow hid the delay of live samples

**Found by:** a model that listed the manual's promises and caveats, as its caveat W3.

**How it showed:** Only in a test on a fake clock. The samples lag the antenna by 150 ms, no `--sample-delay-s` is given, and the wall clock is 300 ms slow at a limit of
200 ms. The stated deadline was then 347 ms after the window.

**Cause:** The daemon bounds the delay by the wall clock's time less the signal's, plus the limit. A slow clock took from that bound. Once it is slow by the limit and the
whole delay, the bound is negative and every epoch is `missed`. In between, the deadline was late by up to the delay.

**Fix:** A wall clock that is behind the signal is known to be slow, so it no longer takes anything from the bound, which is at least the limit. At the default, the deadline now holds
under any wall clock for every radio that is at most 200 ms late.

**Test:** `DeviceBehindARadio.StatesATrueDeadlineWhenTheWallClockIsJustSlowerThanItsLimit` failed at 347 ms before the fix, and passes.

**What that left:** A delay of 300 ms and a clock that is 300 ms slow give the very inputs of prompt samples and a right clock. [The delay must now be stated](../system/one-keeper-of-time.md),
and the rule above is gone. `DeafDevice.BehindARadioStatesATrueDeadlineUnderAnyWallClock` replaces its tests.

**Cost:** A device whose wall clock is slow answers as early as one whose clock is right, which is up to the limit earlier than before. Not measured otherwise.

**What failed:** [The deadline's design](../system/deadline-from-evidence.md#late-samples) weighed four defaults. Always allowing the longest delay, 0.5 s, would cost every live
daemon nearly all of its peers' signal, and was not tried.

# A radio with buffers of 64 ms lost three fixes in four, and the log was blamed

**Found by** the tester `device`, a model.

**How it showed.** The manual's `rtl_sdr` example gave 8 fixes in 33 epochs. The rest said `log_failing`, on a sound disk.

**Cause.** The default time limit brings the fusion forward to just after the window. The device waited for the part's last samples until the fusion itself, so the part reached the log too late.
And any part that was not durable was blamed on the log, even one that a pause had held up or that had no epoch to be logged under.

**Fix.** The wait ends in time for the sync, and the part goes without its last blocks. The reason is `log_failing` only if the log failed, or was handed the part in time.

**Tests.** `LiveDaemon.FixesInEveryEpochFromBuffersOf64MsAtTheDefaultTimeLimit` and `Pause.OverTheEndOfAWindowIsNotBlamedOnTheLog`.

**Cost.** Such a window lacks up to one buffer of signal.

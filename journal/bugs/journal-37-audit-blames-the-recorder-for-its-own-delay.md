# The audit's `latency_is_true` failed on a loaded machine

**Found by:** the model that wrote the audit.

**How it showed:** At a load average of 187, the audit's reader got lines a median of 12 and 16 ms after the recorder, where 10 are allowed.

**Cause:** The kernel stamps what the audit's other clients receive, but not a Unix stream. These lines were timed when Python read them, so the audit's own wait for a core
counted as the recorder's error.

**Fix:** The reader knows when it last found its sockets empty. Whatever a turn took beyond its 5 ms may be its own delay, and comes off the lag before the test. A reader that is not held up
takes nothing off, so the test is as strict there. The figure is printed as a range.

**Test:** `test_a_reader_that_is_held_up_blames_no_recorder` of the audit. A prompt reader that is 30 ms behind still fails.

**Cost:** On an overloaded machine the check says less, where it used to be wrong. The overloaded run was not repeated.

**Tried:** Nothing else was built. A low percentile of the lag would also hide a recorder that is early.

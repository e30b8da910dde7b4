# With a long stated sample delay, the status called a right wall clock wrong

**Found by** the tester `outputs`, a model.

**How it showed.** With `--sample-delay-s 0.36`, the status said `time_wrong` for good.

**Cause.** The assistance dated the newest sample by the wall clock's present, and its limit left the delay out. The device itself thus got a time outside its limit.

**Fix.** Half of the stated delay comes off the time, and half is added to the limit.

**Test.** `Assistant.TimeOfLiveSamplesIsWithinItsLimitAtAnyDelayUpToTheStatedOne`.

**Cost.** `time_error_seconds` is good only to half of the stated delay.

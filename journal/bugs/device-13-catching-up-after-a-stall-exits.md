# A stall of the samples ended the daemon if they caught up gently

**Found by** the tester `device`, a model.

**How it showed.** Samples stalled for 1 s and then came at 1.1 times their rate. The daemon reported 793 ms as lost, and 8 s later exited and blamed `--rate`.

**Cause.** Any delay that lasted 2 s was booked as a loss. The backlog then counted as a gain on real time.

**Fix.** A delay that is still falling is no loss. And time that was booked as lost may come back without counting as too fast.

**Tests.** `ArrivalClock.StallThatDrainsGentlyLosesNothing` and `ArrivalClock.SamplesThatWereTakenForLostMayStillComeWithoutSeemingTooFast`.

**Cost.** A true loss during a backlog is booked only once that has drained. Not measured.

# Correcting a wall clock that was an hour ahead silenced the daemon for an hour

**Found by** the tester `device`, a model.

**How it showed.** The clock was corrected while the search held a false find. No line came until the true time had reached the false one.

**Cause.** The step was dated by the device's clock, which was the false find's. When the clock went back an hour, the step kept its epoch. All
evidence then seemed older than the step, so each time that the signal showed the time, the range was widened by an hour again.

**Fix.** A move of the clock renames the epochs of the open steps and doubts. The distrust of peers, which is dated likewise, ends when the clock goes back.

**Test.** `TimeSolver.AStepThatAFalseClockDatedEndsWithTheFirstEvidenceOnTheTrueOne`.

**Cost.** None.

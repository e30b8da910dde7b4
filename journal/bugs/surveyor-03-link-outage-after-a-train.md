# An outage of the links after a train ended a platform's good fixes

**Found by:** the tester `surveyor`, a model.

**How it showed:** Fourteen devices were cut off for 6 s after a train of 66 had passed. Their bounds then grew by 100 m a second.

**Cause:** Read, not traced: what a crowd has vouched lapses after 4.5 s without a pooled solution, and only another crowd restores it.

**Fix:** In an epoch without a pool, the own place keeps the pool's track (ad10dfce). The pool must come back on that track, and the own signal must confirm it anew.
A device that is too faint for a place of its own still loses the credit.

**Test:** `PassingTrain.LeavesAPlatformItsNarrowBoundsThroughAnOutageOfItsLinks`, which was an expected failure.
`PassingTrain.VouchesForNoPlatformThatJumps…` guards the other side.

**Cost:** None is known.

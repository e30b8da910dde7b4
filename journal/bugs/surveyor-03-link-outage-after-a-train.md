# An outage of the links after a train ends a platform's good fixes (open)

**Found by:** the tester `surveyor`, a model.

**How it showed:** Fourteen devices were cut off for 6 s after a train of 66 had passed. Their bounds then grew by 100 m a second.

**Cause:** Read, not traced: what a crowd has vouched lapses after 4.5 s without a pooled solution, and only another crowd restores it.

**Fix:** None yet. The own signal's unbroken track could bridge the gap, with the care that [surveyor-02](surveyor-02-vouched-pool-creeps.md) asks for.

**Test:** `PassingTrain.OpenLeavesAPlatformItsNarrowBoundsThroughAnOutageOfItsLinks`, an expected failure.

**Cost:** None.

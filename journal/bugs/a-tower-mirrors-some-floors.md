# A tower's layout mirrored some floors past the sound lever

**Found by** `carried_off_blind` with GPS alone, after [a mend of the layout](riders-fold-the-edge-of-a-crowd.md) had redrawn its noise. Two claims of `sound_lever` were false, by up to 1.43 times. No bound broke, and the device was in no dispute.

**Cause.** The tower is 45 m across and has 57 floors, and 95% of its pairs are blocked. One device lay 35 m off, on the wrong side of the tower. From its sky position, the ranges to three near partners would have been 10 m too short, so these seem to have been mirrored with it.
The search for its other places moves one device alone, and found none.
Its sky position had been 22 to 37 m from its place for ten epochs, which is about four deviations. The sound premise vouches for that position, but it counted as a contradiction only from 5.6 widened deviations on. Below that it moved the linear solution by 5 m.

**Fix.** A wrong minimum that no search finds is far likelier than the bound's risk. So if a sharp own position lies over three deviations from its place, the sound geometry's level holds that whole distance. Noise alone does that in one fix of 90.
The run's worst sound lever is now 0.75 of its claim.

**Left.** The strict geometry doubts the own signal in a crowd, so it cannot use this. Its lever was 0.77 of its claim in the same epoch.

**Test:** that regression, in `OwnSeedRegression`.

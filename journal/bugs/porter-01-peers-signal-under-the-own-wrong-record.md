# A pooled fix listed a range that was 5 km off

**Found by:** the tester `porter`, a model.

**How it showed:** One of six daemons had a record whose clock was 5 km off. In 34 of 36 fixes it listed that satellite with the same error, although
the position was right.

**Cause:** The peers' peak lay at their own, right prediction. The device added its offset to its wrong one. [Coarse records](porter-06-peers-coarse-records-break-the-bound.md)
broke a bound in the same way.

**Fix:** The same: each slice is shifted by the difference of the two predictions. At 5 km nothing of it is left, so the device does without the satellite.

**Test:** `TwoFiles.APeersSignalIsNotListedUnderTheOwnWrongRecord`.

**Cost:** None beyond that fix's.

**What failed:** A first fix listed no satellite that the device's own slices plainly lacked. It left 3 such fixes of 31, could not help a device that was too weak
to miss the satellite, and dropped right readings of satellites that were hidden from that device alone. It has been taken out.

Predictions are sent modulo 131 km, so a record that is wrong by more can still meet a peer's peak,
in 0.3% of epochs by calculation. The range must then also pass the test of the residuals to be listed.

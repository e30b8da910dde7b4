# A signal 370 m off stated a confidence of 0.97

**Found by:** the tester `bounds`, a model. It was left over from [the first fix](known-31-confidence-of-a-moved-signal.md).

**How it showed:** A device under a liar stood 150 m from a compact crowd whose bearing it did not know. Its signal lay 330 m from the crowd's, within the peers' region.

**Cause:** That region is a disc about the likeliest place, wide enough for any turn of the layout. It forgets that a turn keeps the distance to the crowd.

**Fix:** The likely error has one more region: the mean range, about the middle of the witnesses' signals. A fix outside it states 0.002. The audit's record of an alignment has format 6.

**Test:** `MovedSignal.BeyondItsRangesToThePeersStatesNoHighConfidence`.

**Cost:** None on bounds or positions. A signal that is moved along the circle about the crowd still has the inputs of a sound one.

**What failed:** Asking that the peers also bound the device. The fix that goes out is fused at the own reference, where they do not.

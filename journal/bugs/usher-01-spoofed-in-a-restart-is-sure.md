# A device that was spoofed during a restart was sure of its false place

**Found by:** the tester `usher`, a model.

**How it showed:** A liar moved a device by 600 m while it was down or paused. It then stated a `confidence` of 1.0 and a `radius95_m` of 5 m beside eleven witnesses. Its bound held.

**Cause:** Every comparison with the peers went through the pool. Their slices lay too far from where the device now looked, so it had none. In virtual time this shows only without timestamps.

**Fix:** Each locked peer's reference and its distance give a disc that should hold the device. A fix outside most of them is taken to be that far off. Only peers count whom this second's ranges join to the device, so a train that has left misleads nobody.
No bound rests on it. The audit's alignment has a new format.

**Test:** `LikelyError.AllowsForASignalThatWasMovedFar…`. Without the fix, that scenario states 0.95 or more at 600 m.

**Left:** The device still follows the false signal, and its status blames a weak crowd.

**Cost:** No position or bound depends on it. Its first form [took the confidence of a faint crowd](doubter-01-few-spoofed-peers-take-a-crowds-confidence.md) in 404 of 415 fixes. In its present form, a sound crowd beside three spoofed devices had no such fix in 1,406.

**Short ranging** joins few peers in each second. A peer that moves as the device does counts without that, with 200 m more. That took a tester's run from 14 sure fixes of 23 to 6.
Counting unplaced peers by their chains of ranges gained nothing. [A later fix](doubter-03-far-signal-among-faint-peers.md) mended the rest.

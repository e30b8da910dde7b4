# A device that was spoofed during a restart was sure of its false place

**Found by:** the tester `usher`, a model.

**How it showed:** A liar moved a device by 600 m while it was down or paused. It then stated a `confidence` of 1.0 and a `radius95_m` of 5 m beside eleven witnesses. Its bound held.

**Cause:** Every comparison with the peers went through the pool. Their slices lay too far from where the device now looked, so it had none. In virtual time this shows only without timestamps.

**Fix:** Each locked peer's reference and its distance give a disc that should hold the device. A fix outside most of them is taken to be that far off. Only peers count whom this second's ranges join to the device, so a train that has left misleads nobody.
No bound rests on it. The audit's alignment has a new format.

**Test:** `LikelyError.AllowsForASignalThatWasMovedFar…`. Without the fix, that scenario states 0.95 or more at 600 m.

**Left:** The device still follows the false signal, and its status blames a weak crowd.

**A bug of the first form,** found by the tester `doubter`, a model: it took the median of the locked peers alone. In a faint crowd only spoofed peers show a lock, so two of them gave all a `confidence` of 0.0006.
The discs must now be those of most of all peers, and of over a fifth of the neighbours. `LikelyError.AFewSpoofedPeers…` had 129 such fixes of 141.

`doubter` also found the bug still there with ranging of 40 m, which joins few peers in each second. A peer that moves as the device does now counts without that, with 200 m more. That took the tester's run from 14 sure fixes of 23 to 6, and `LikelyError.OpenAllowsForIt…` from 7 of 10 to 4.
Counting unplaced peers by their chains of ranges gained nothing in those runs.
It also stays beside a crowd at 11 to 16 dB-Hz, too few of whom show a lock. Nothing was tried for that.

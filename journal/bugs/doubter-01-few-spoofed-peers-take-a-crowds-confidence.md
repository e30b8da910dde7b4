# Two or three spoofed peers took the confidence of a whole faint crowd

**Found by:** the tester `doubter`, a model. It came with the first form of [usher-01's fix](usher-01-spoofed-in-a-restart-is-sure.md).

**How it showed:** Three of seventeen devices were under a liar, and thirteen had 8 to 12 dB-Hz. The sound ones fixed to about 7 m, and stated a `confidence` of 0.0006 in 404 of 415 fixes on real daemons.

**Cause:** The fix was held against the median of the peers that showed a lock. In a faint crowd only spoofed peers do.

**Fix:** Most of all peers, and over a fifth of the neighbours, must speak against a fix.

**Test:** `LikelyError.AFewSpoofedPeersDoNotTakeAFaintCrowdsConfidence` had 129 such fixes of 141 without it.

**Cost:** Faint crowds could then no longer contradict a spoofed device. Two runs at 11 to 16 dB-Hz went from 12 and 10 sure fixes at the false place to 22 and 24, of 24. [Counting peers that have a fix](doubter-03-far-signal-among-faint-peers.md) took that to none.

# A corrected clock rate lost a faint carrier for good

**Found by** `PoolByBeacons.ATightCrowdIsConfirmedThoughItsFirstSolutionComesWithTheFirstRanges`, which failed on a Zen 5 processor and passed on an older one. A device at 9 dB-Hz among eleven strong peers stated 14 km for the whole run.

**Cause.** Its summed search found the carrier, and the signal showed for an epoch. Then the peers corrected the young clock's rate by 24 Hz, which moved the reference off that carrier.
Nothing pulls in so faint a signal, and the summed search was over, since the signal had shown once. The search that follows a fade has only half a window, where a whole one finds about 13 dB-Hz.

**Fix.** While the bound waits for the own signal, the summed search runs unless that signal shows now. Its budget of twenty windows in fifty epochs is the same.

| That scenario, seeds 445 to 476, the last 16 s of 32 | Before | After |
|---|---|---|
| Seeds with no bound under 300 m | 4 | 0 |
| Seconds with such a bound, in the mean | 11.7 | 13.3 |

No seed got worse.

**Test.** `CarrierSearchAmongPeers.ResumesIfTheSignalGoesWhileTheBoundWaitsForIt`. The test that found it is unchanged.

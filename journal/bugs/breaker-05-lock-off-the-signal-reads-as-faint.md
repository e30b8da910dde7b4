# A first lock off a strong signal passed for a faint one

**Found by:** the tester `breaker`, a model.

**How it showed:** Six daemons with `--peers` and the default ranging started under one repeater. One covered fix was 388 m off, with a bound of 173 m.

**Cause,** traced in the tester's scenario: Two neighbours had just confirmed a lock that lay off their signal. Their typical satellites read 19 and 21 dB-Hz, and their best ones 27 and 30. They counted as having shown faint signals, so no one was left to wait for.

**Fix:** A grid with one strong satellite, faint others and no sharp place shows nothing of its sender's power.

**Tests:** `WideRepeater.FirstLocksLieOffTheSignal` broke 2 bounds before. `RepeaterWatch.ALockThatKeepsOneStrongSatelliteCompletesTheFive` has the rule.

**Cost:** None in two faint groups with satellites at 30 to 32 dB-Hz through a window, on two seeds each.

**Later:** Such a lock could also have a sharp place, and riders who restarted under a repeater had false claims for two epochs. In [the test of one epoch](../position/repeater-test.md) it counts among the five whatever it reads:
`FiveApart.NoPowerTakesANeighbourOutOfThem`.

**What failed:** A threshold of 25 dB-Hz for the best satellite missed a lock whose best read 24.5. Dropping the condition on the place was set aside: the best satellite of an ordinary device at 15 to 20 dB-Hz can pass 22 dB-Hz, so it would never clear itself.

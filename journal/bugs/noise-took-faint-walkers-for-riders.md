# Noise took faint walkers for riders

**Found by:** two tests that failed after [the following of a braking train](../signal/following-a-braking-train.md), in scenarios without any vehicle. No bound broke.
We bisected both to one commit, and then printed each device's velocity, its correction and each search for a change of velocity.

## One reading made a vehicle

`Faults.ASlowDiskCostsSignalButNotThePeer` with GPS alone fell from 0.88 to 0.79. A standing device's carriers once read 4.6 m/s. Any reading over 3.5 m/s counted as a vehicle's,
and in a vehicle the carriers prevail from 1.6 deviations in place of 4. So the device aimed its next window 4.6 m/s off.

The lower limits now need the believed velocity or the last reading to be a vehicle's too. Over eight seeds the test's figure had a mean of 0.904 before the trains, 0.886 with them, and has 0.901 now.

Our first guesses were late grids, the gate, and the rule that drops faded peers from a sleeping pool. All were wrong. What keeps the figure under 1 is the [test for a wide repeater](../position/repeater-test.md):
a grid of 0.38 s with GPS alone often has too vague a place to be cleared. That is a safeguard, so it stays, and one seed of the eight has only 0.73.

## A false velocity beat the true one by a hair

In the regression `late_links_widen_the_bound`, a device at 16 dB-Hz had a fix in every second, and then aimed at 60 m/s for three. After that gap its own signal might have been moved, and its bound stayed 1.5 times the solo one.
This cause is older than the trains, which only changed the noise.

A solution with few satellites starts the search for a change of velocity. Its threshold of 5.1 deviations lets noise pass once in 1,000 searches, but only if the signal is gone. A signal that is still there lends its satellites across the way to every false velocity.

| Best change, m/s | Its deviations | Those of no change |
|---|---|---|
| 60 | 5.3 | 4.6 |
| 24 | 5.3 | 5.2 |
| 7 | 8.8 | 8.7 |

These three passed among the run's 26 searches. A change must now be as much likelier than no change as it had to be than noise, so the difference of the two squares must pass 5.1². None of the three does.

We also tried counting only the satellites that a change moves out of their bins. That rejects the first two as well, but it can never accept a true change that is smaller than a bin.

The fix also mended the same scenario with GPS alone, which had been an expected failure and is a regression again.

# Sky positions in a loose layout

All figures are from correlator outputs in virtual time.

## The problem

In `radios/short-ranging` a device has five partners. The layout erred by 10 m (root mean square), six of 40 devices were over 12 m off, and up to 15 waited for
five ties that never came. [An earlier entry](geometry-bound.md) kept sky positions out of the estimate, so that a repeater could not move its own device.

To learn what a better estimator could gain, we first started every epoch's fit from the truth.

| `short-ranging`, 4 skies | Good fixes | Error at 95% |
|---|---|---|
| As it was | 39.9% | 10.9 m |
| Every newcomer placed at once | 39.4% | 10.9 m |
| Started from the truth | 43.6% | 9.7 m |
| Sky positions as measurements (chosen) | 43.3% | 9.2 m |

So the estimator could give four points, and it now does. The rest is the bound's: with seven wrong peers and five partners, all of a device's partners may be wrong.

## Why it is safe

The bound solves its own linear problem about the fitted places, without the sky positions that a hypothesis doubts, so it does not rest on how those places were found.
The variances that others read are taken from the ranges alone, at the cost of one more factorisation in loose layouts only.

One repeater over all devices would draw a loose layout into a point, and hide that the devices stand apart. Sky positions are therefore used only if most ranged pairs
are at least half as far apart by the sky as by their range. That test needs no layout.

## Newcomers

Counting a connected device that has no place as loose lets the sky place it. A train that passes a platform went from 96.6% to 98.4%, since its riders had waited up to
5 s. `radios/corridor` gained one point, and three with near peers.

The corridor's trouble is the choice of peers. A device in the middle heard 27 of 65 neighbours by lot, and so had 9 partners of 20 in reach. Choosing by true distance took
it from 24% to 50%, and to 44% if only those within 45 m came first. `proximity` gives the link those distances.

## A longer window

| Ranges kept | `thin-link` | Geometry's CPU |
|---|---|---|
| 7 s, 64 for each device | 88.9% | |
| 14 s, 160 for each | 94.1% | not measured |
| 11 s, 64 for each, and twice as many of the device's own | | 1.28 times |
| 11 s, 64 for each (chosen) | 95.9%, with other changes | The same where ranges are plentiful |

We expected the device's own ranges to matter most, since its place counts in full in the lever. Keeping more of them narrowed nothing at the rim, where the bound is set by
free biases. It also raised a walker's error, because a heading error is the same for all its steps: the worst error over bound in the station went from 0.21 to 0.33.

A device twice as far from the middle as the median peer keeps 128 ranges for each device. On two skies that took `library-worn-flash` from 86.6% to 88.7%, and
`two-decks-slow-mesh` from 87.5% to 88.1%. The widest bounds there did not move: they are set by the freedoms of the hypothesis, and not by noise.

## Recovery

We took the slow return after a partition for the layout's start. By the second, with 40 devices, the layout is whole 1 to 2 s after reports return, and good fixes follow
in 1 s (partition), 3 s (isolation) and 4 to 5 s (all restarted, mostly to find the time). With two venues on a full link it took 15 s, because the link went on
exchanging peers for 12 s. The cure lies there.

## Not done

A train that starts at 1 m/s² is noticed after 5 s, and costs one epoch of good fixes when all drifts are freed. Solving again within that epoch would save it, but might pass a
layout that lags an abrupt start as fitting. We left it.

## False alarms of a misfit

When the newest ranges fit much worse than the older ones, the layout is taken to be wrong, and all older ranges are dropped. In `short-ranging`, with no fault, that happened in 52 of 655 epochs. A device with five
partners ranges each about three times a second, so one pair whose excess had changed counted as many misfits. With each pair counted once it happens in 1 of 615. Denser layouts still gave 2 to 8 in a thousand.

The test's statistic had a median of 0.7 to 1.0 there, where it should be 0. The newest ranges are later than their devices' last reports, so their steps are extrapolated. With 0.7 m² for that, the median is
within 0.3 of zero, and four scenarios gave no false alarm in 3,555 epochs, from 17.

## Every pair blocked

Three devices with every pair blocked by 15 m broke their bound by 1.11. We took the cause to be the excess, which so small a layout cannot show, and meant to give it the envelope's tail. But the bound had already
left out all three pairs. It rested on the sky alone, and a faint grid had confirmed the wrong place at which it was aimed. With that mended, 500 drawn scenarios of 3 to 11 devices at the envelope's excess
had no false lever in 63,021 claims, so no tail was added.

The expected error was wrong there, though. The rangings of a pair repeat to a decimetre, and the fit takes up the rest. Figures are the lever's, in metres, from `neighbourhood_bench` with every pair blocked by 15 m. The root mean square should be 1.2 to 1.4 times the median.

| Devices | Median error | Stated before | Scaled by the spare pairs' residuals (chosen) |
|---|---|---|---|
| 5 | 10.5 | 4.6 | 12.9 |
| 8 | 7.4 | 3.3 | 10.1 |
| 24 | 3.6 | 2.8 | 4.9 |
| 20, with ordinary ranging | 1.0 | 1.3 | 1.5 |

A prior that ties the common excess to the spread between pairs lowered those errors by only 5 to 8%, and was not kept.

## A room ten kilometres away

A hunt found a lever at 1.11 of its claim in a hall whose link reached a room 10 km off. That exact run did not fail again on later code, but its layout showed a fault. Every place was damped by 60 m, so the room's
bearing converged slowly, was 2.9 km wrong in one run, and still stated 60 m. On so long an arm its sky positions turned the hall by 9°. The damping now grows with the distance, as an angle of 0.3 rad. Over 30 small variations
of that scenario, the worst lever fell from 0.55 of its claim to 0.35.

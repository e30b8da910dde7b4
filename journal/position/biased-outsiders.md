# Ranges that are too long: a second fit, not a better test

**Problem.** In sweep seed 8001418, devices whose ranges were all 18 m too long sat 30 m beside a line of peers, and one
broke its bound five times. Two guards in the device had failed ([large-sweeps.md](../testing/large-sweeps.md)).

A sweep met this once in 2,000 scenarios of 13 CPU-seconds. So we first gave `neighbourhood_bench` random trials with only
what ranges find hard (`hostile`, `hostile_biased`), at about 0.2 CPU-seconds each. Below, the *ratio* is the geometry's
error over its bound with 15 m added in quadrature, for the satellites' terms. In 6,000 biased trials the ratio passed 1
in 6, and 0.8 in 29. They were huddles and pairs of rooms as often as lines.

## What was wrong

We expected the curve of one device's ranges, which the linear term for a bias misses. The printed state showed more:

- The test of a bias held all other devices still. Other biased devices lay outside too, in other directions, and had slid
  round until their ranges to this one fitted. They made a bias of 24 m look known to 3 m.
- A bias was limited by the *modelled* range to the nearest peer. Two misplaced devices side by side made that 3 m, while
  the range between them was an outlier of 30 m. The limit is now the measured range.

## Options

| Design | Result |
|---|---|
| A profile of this device's bias, the others held still, without its worst quarter of ranges | It was already there for biases over 25 m, and the failures with 31 to 45 m passed it. Removed. |
| Fit the whole layout again with the outermost quarter freed, as a bound only | Seed 8001418 fell from 1.09 to 0.79. The fit found the bias to 1 m, with a loss lower by over 100. |
| The same, and take that fit when it wins | A short cut of that scenario fell from 0.97 to 0.42. Kept (`7ff0709`). |

End to end, at least 8 of 87 variations of that scenario (`--near`, seeds from 11610000) broke a bound before, by up to 1.25.
With all on this page none does, and the worst is 0.67.

The freed fit needed three repairs. A bias clamped at zero spoilt the rest of its step, so fits with more freedom came out
worse by 40; such a bias is now held. One bad fit at a cold start had ruled a bias out for good; it now takes four steady
epochs. A limit remembered from one lucky epoch outlived fits that put the device 25 m away; it was dropped.

## What it cost

Mean good-fix rate of `station-20` over 16 skies, with each term switched off in turn:

| | Good, % |
|---|---|
| None of the terms on this page | 94.81 |
| All, with each epoch's freed fit alone | 93.84 |
| Without this device's own term | 94.69 |
| Without the peers' biases added in full | 94.08 |
| All, with the fits averaged while the ranges hold steady, and only large biases added in full | 94.85 |

At a hall's edge one fit leaves a bias open by 3 or 4 m, and never ruled it out. A bias cannot change without a step, so
the fits may be averaged. The fit adds about 3 ms of CPU to a start among 40 devices, and none once the bias is ruled out.

## Three more kinds

**The converse.** A sound device 240 m from a huddle was placed inside it, with a bias of 240 m: 122 m of error against a
bound of 19. Inside has one more unknown, and the huddle bends to suit it, so it won by more than the 18 that rules a rival
out. Our first guess was to search widely for every biased device, and to charge for the ranges between two of them. With
those, the `far_crowd` case failed in 21 of 500 runs, against 10 before. No comparison of losses can settle it, so the far place now
stays a rival whenever the peers huddle. Then none of 1,000 failed.

**A hinge.** A few far devices have most of the leverage, so they carried the frame. The turn came from the steps of a
huddle, which could swing in that frame by an angle that no term held: 149 m against 79. Holding the frame to the core
brought the worst of 200 `far_ring` runs from 0.99 of its bound to 0.74. The median bound there rose from 12.5 to 18 m; halls did not change.

**One fault, one side.** Eight peers lay 345 m out, all on one side, and their terms were summed as if independent. The
bench counts that as 35 m against 23. Grids so far off would not have pooled, but at 50 m they would.

**Too few witnesses.** A device 50 m too long outside a huddle stayed there in the freed fit, because eleven sound devices
scattered further out had slid round to suit it: 47 m against 55. The way that it could come nearer to half of its peers,
before their curve shows, is now a floor under its term. That trial's worst fell from 0.86 of its bound to 0.56.

## Heights

The worst ratios that were left came from rows of venues, where the fitted excess was -5 m and the spread 14 to 21 m² with
ranging good to 1 m. Each venue's barometers have a bias of 8 m, which passed for steps in a flat row. An earlier trial of a
height for each device had gained nothing in towers ([geometry.md](geometry.md)). One unknown for the whole layout, the share of the heights that is
real, took the error in the `line` case from 3.9 / 11.9 m to 2.9 / 8.6 m (12 seeds). A narrow tower fits as well lying flat, so
the share is free only in layouts that are long and low. It does not help venues that are both close and several floors high.

## Excesses of hundreds of metres

With no sky positions, the bench has trials where several peers range 380 to 490 m too long and pass the geometry's own bound.
End to end we could not make that matter. Fifty scenarios, with the weakest signal at 7 to 13 dB-Hz and up to 19% of the devices 150 to
500 m too long, reached 0.50 of the bound. Thirty variations of the worst reached 0.51. Nothing was changed.

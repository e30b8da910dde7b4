# The error that a venue's sky positions share

Figures are from correlator outputs in virtual time, on one sky unless stated. A level is 5.6 deviations plus any offset, at the end of the lever.

## The problem

The cafe of `market-and-cafe` had no good fix. All of its devices can be wrong at once, so its lever of 220 m is turned by the market alone, which is 84 m across. Of the turn's level of
78 m, the positions' own errors made 37 m. The rest came from supposing that the market is two venues, whose excess paths differ by the envelope's 10 m. That is allowed, and is seldom so.

## Trials

| Design | The turn's level | The cafe's median bound |
|---|---|---|
| Before | 78 m | 98 m |
| The steps weighed against the sky's whole error, and a measure from the residuals with 10 degrees of freedom | 57 m | 79 m |
| The satellites counted alike, for 20 degrees of freedom (chosen) | 47 m | 71 m |

Over four skies the scenario went from 79.9% to 91.7% good, together with other changes, and the cafe from none to 59%. The chosen design is `436f48b`.

The first gain came almost wholly from the steps. They alone give 79 m and the sky alone 84 m, yet the fit gave the sky four fifths of the weight, because it took the positions' errors as independent.

The residuals show a level of 21 to 25 m in the market. We expected that to be the whole gain. But summed by their effect on the position, 28 satellites count as 13, and Student's factor for 10 degrees of
freedom is 7. The excess path has one distribution on all satellites, so they may be counted alike, and the factor falls to 2.4.

One epoch's residuals would not do. By our estimate their noise alone is as large as the envelope's term, so they are averaged with the same weights as the positions. That takes 64 kB for each device.

## Not built

- **Weighing the turn within each room above the turn between rooms.** It would gain 40% in `two-decks-slow-mesh` if rooms were venues. But a boundary may run through a room, and against that the gain is about 25% by our estimate.
- **Taking the measure below the positions' stated variances.** These also hold the errors of the layout's places, which no satellite's residual shows.

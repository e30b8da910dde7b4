# The repeater test learns the noise from the grids' residuals

## The problem

Sixteen devices within 30 m, on radios that give only distances (`life/stragglers`), had good fixes in under half of their seconds, though nine tenths were good by the sound bound.
A trace of every bound's widest term charged 38 points to [the test for a wide repeater](repeater-test.md). That test takes the noise from the 2n − 3 misfits of the places alone.
So few degrees of freedom have long tails, and at a risk of 4e-9 a small group then needs a layout that is several times wider than its noise.

Each grid also has residuals, about 20 with three systems, and they show the same noise in the same epoch.

## The design

Under one antenna, the places' 2n − 2 coordinates and the ν residuals are all noise of one scale. A layout can explain two of them. So P(r² > x) = (1 − x)^(n − 2 + ν/2), where r² is the explained share of the whole sum.
That is one more try of the same test. It has 4e-10 of the risk, and the first try now has 3.2e-9, so that the three tries add up to 4e-9. Before, two added up to 4.4e-9.

| `life/stragglers`, 60 s, correlator signal, any-age rate | Seed 71 | Seed 72 |
|---|---|---|
| Before | 47.2% | 50.3% |
| A first trial, which took ν to be 3 a grid with GPS alone, and 9 with more systems | 58.4% | 56.2% |
| ν as each grid has it, with the first two corrections below | 59.5% | 56.1% |

The first trial's fixed ν would be wrong under a blocked sky: five GPS satellites leave two residuals. The product counts them, and makes four corrections.

- The scale is a median over the grids, which keeps about 0.6 of their degrees of freedom, and lies 2/3 under the mean.
- That scale counts the typical noise as two more residuals, which understates harsh echoes. With five degrees of freedom a grid, the variance is therefore raised by 1.6.
- A grid whose lock is not confirmed, or that has lost signal in some direction, brings no residuals.
- The noise is taken to be no less than the places' own misfit to the layout shows.

## What the world showed

Six groups of 14 ran for 50 s wholly under one repeater, with one to three systems, blocked skies, and the envelope's harshest echoes. The test passes from a log rarity of 22.3.
Five groups never passed 4.7, and their places scattered by 0.5 to 1.8 times the stated variance.

The sixth reached 9.3 in its very first epoch, in which the places scattered by four times the stated variance. So the residuals do not show every error of a grid that has only just been aimed.
That was a surprise, and the last two corrections answer it. With them, an error that the residuals miss must also fit the layout's shape, much as in the first try.

More proofs also brought [an older gap](../bugs/fresh-finds-lie-on-the-layout.md) to light, and [a needless refusal](../bugs/a-few-strong-peers-prove-a-layout.md).

A repeater that had just begun later [passed this try](../bugs/half-pulled-places-pass-by-residuals.md), which now counts only if every sharp place is on the layout.

The try still assumes that echoes move each satellite's peak by itself. Echoes that moved a whole place and left no residual would weaken it. The first try needs no such model.

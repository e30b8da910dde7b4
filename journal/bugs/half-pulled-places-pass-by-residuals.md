# Places that were half pulled to a new repeater passed for a layout

**Found by** the regression `repeater_in_a_mixed_window`, with three systems, after other changes had redrawn its noise.

**It showed** as three false `wrong_peers` in one epoch, such as 9 wrong peers where a device allowed for 8. No bound broke: a fix erred by 257 m under a bound of 1,880 m.

**Cause.** In the repeater's second window, the places of 13 devices lay along a line of 300 m, each pulled a different part of the way to the antenna. Their residuals showed deviations of only 12 to 20 m.
Ten or so of them happened to follow the layout roughly. The first try of the repeater test gave that log odds of 16 to 18, and refused it. [The try by residuals](../position/odds-by-residuals.md) gave 36 to 40, and proved the layout.
That try assumes that the residuals show every error of a place. Here they did not, and five of the fifteen sharp places were even off the layout.

**Fix.** The try by residuals counts only if every sharp place is on the layout.

| Rule for the try | Any-age rate of `life/stragglers`, 40 s, seeds 71 and 72 | |
|---|---|---|
| As it was | 48.3, 51.6% | The false claims |
| **No sharp place is off the layout** | 45.9, 51.6% | No false claim |
| The places miss the layout by no more than the residuals' variance | 44.4, 51.6% | The false case had only 1.3 times that variance, as sound groups often have |
| No such try | 30.2, 48.0% | |

**Still assumed.** Half-pulled places that *all* follow the layout by chance would still pass. That chance has not been measured against the try's risk of 4e-10.

**Tests.** That regression, and `ProveLayout.DoesWithoutTheResiduals…`.

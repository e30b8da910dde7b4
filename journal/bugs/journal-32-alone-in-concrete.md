# The highest confidences of a lone device in concrete (open, with a twin)

**Found by:** the journal's own entry on [calibration](../position/calibration.md).

**How it showed:** Eight lone devices at 22 to 35 dB-Hz in the envelope's echoes, over 24 skies, hold `radius95_m` in 96% of 8,400 fixes, and every
band of confidence under 0.9 is right or cautious, to 2 points. The 2% of fixes that said 93% were within 15 m in 88%.

**Cause:** Those are devices whose lasting residuals happen to be small. They have the inputs of a device in a typical venue.

**Fix:** None of its own. The allowance for the ionosphere's slope leaves 1% of the fixes in that band, which say 93% and are 89%. That is 79 fixes,
too few to tell from 93%. A larger run has 60 skies and 14,600 fixes at the envelope's very corner: echoes 20 dB over the direct path. It holds `radius95_m`
in 96%, but the bands that say 55, 65, 74 and 84% are 50, 62, 68 and 75%.

**Test:** `LikelyError.OpenConfidenceHoldsAloneInTheWorstConcrete`, an expected failure, under the worst of six skies.

**Cost:** None.

**What failed:** Two changes were tried on eight lone devices under 16 skies, at that corner. The fixes with a confidence from 0.6 said 72% and were 59%.
Letting the prior count for half a residual, and not three, gave 71% and 61%. Trusting the residuals as three Gaussian ones, and not six, gave 69% and 63%. But it made `radius95_m` a fifth larger, so that it held 99%, and it is a fitted constant. Neither was kept.
A harsher prior would make the typical venue's fixes, which say 93% and are 97%, more cautious still.

## The twin

We ran twelve lone devices at 30 to 35 dB-Hz under 30 skies at the corner, and under 10 in two milder venues. Each cell is the share within 15 m of the fixes that said so much.

| Rician factor, echo delay, excess | Fixes | Said 55% | 65% | 75% | 85% | All said; were |
|---|---|---|---|---|---|---|
| -20 dB, 50 m, 10 m | 7,241 | 51% | 60% | 67% | 70% | 46%; 45% |
| -3 dB, 30 m, 6 m | 2,566 | 90% | 86% | 84% | 91% | 84%; 94% |
| 3 dB, 15 m, 3 m | 2,570 | | | | 100% | 98%; 100% |

The corner is calibrated as a whole. Its bands are not, because all its devices have one true variance and the estimate only sorts them by luck. The same bands in the milder venue hold the unlucky devices, and err the other way
by more. No function of the residuals can be right in both, and `LikelyError.TheSameConfidencesAreTooLowInMilderConcrete` is the twin.

We looked for other evidence. The spread of the satellites' C/N0 does not tell the venues apart: its median is 3.4, 3.5 and 3.3 dB. Neither does the age of the process matter: under 8 s the fixes from 0.6 said 72% and were 63%, and later 70% and 64%.
Peers end the fault, since their scatter measures the venue. So would a venue that states its own harshness.

We also measured the width of the GPS peaks, as their power 140 m to each side over their top, averaged over a minute for each of 16 devices. It was 0.366 to 0.402 at the corner, 0.354 to 0.381 in the milder venue, and 0.352 to 0.362 in a typical one.
So the twin is not exact, though the first two overlap for most devices. We built no estimator on it: the whole difference is 4% of the width, it was measured only on the simulated front end's ideal peak, and it says nothing of the excess paths.

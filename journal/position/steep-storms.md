# Steeper slopes for a storm that shows

All figures are from correlator outputs in virtual time. The storms have 5 to 7 m a degree and up to 50 m, over one to four devices, and 60% have reflections.

## The problem

The storm's fit has a prior of 1 m a degree, so it underestimates a storm of 7 even where the ranges show one. Of 400 such storms, 15 had a false claim. A prior of 1.9 on every day mends them, but takes `concrete` to no good fixes.

I expected such a storm to be plain in the residuals. It mostly is not. No delay is negative, so half of the sky stays calm and no plane fits. The low satellites that would show it lie far out in their images and count for little.
The misfit also makes the pilots pass for side peaks, which leaves GPS alone. In the failing epochs the odds for a storm were seldom over 20.

## The options

The count is of the 28 to 30 storms that came nearest to a bound, of which 15 to 17 failed before.

| Option | Still failing |
|---|---|
| A rare hypothesis with twice the slopes, whose prior the evidence raises | 11; with the scale of a typical venue, 6 |
| Slopes that grow to twice with this epoch's evidence | 7 to 13 |
| That, with the mean evidence of 8 epochs, shared between the pool and the own grid | 3 |
| Evidence that rises in 2 epochs and falls in 16 | 1 |
| The same for the slopes alone, from log odds of 1 to 4 | 1; from 2 to 4, 5 |
| That, only without the two worst satellites | 8 |
| That, with the comparison of all satellites lowered by 1 or by 2 | 5 |
| Slopes alone, with the pilots' doubt left out of the evidence (chosen) | 0 |

With the last step still to come, 240 new storms had no false claim. The chosen design has none in 470 more with high masks, and breaks bounds in 2 of 120 with masks of 7 to 20 degrees and up to eight devices.
Both have a reflection and no satellite below 15 degrees. One is `open/storm_behind_a_reflection`. There the solution leaves out two satellites, and the evidence sees only those that it keeps.
Judging a storm by all that were read is the next thing to try. It would also let reflections feign a storm.

## The cost

Over four skies, before the last two steps, `station` stayed at 100% and went from 71.6 to 70.2% with GPS alone. `concrete` fell from 70.5 to 59%, and its worst sky from 42 to 14%. Its bounds lie just under 75 m, and its excess paths are at the envelope's limit:
for tens of seconds, a long one on a low satellite gives the odds that the hardest storms give. Judging the slopes alone did not help, as I had hoped. Lowering the comparison of all satellites by 2 took one sky from 18 to 30%, where it had 44%,
but let four storms through again. The true bound won.

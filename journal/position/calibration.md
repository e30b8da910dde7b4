# Confidence that follows the venue

## The problem

Lone devices in heavy concrete said 85% and were within 15 m in 45% of their fixes. Pools there erred by twice their stated deviation, which
went unseen because nearly all their fixes were still within 15 m. We recorded each fix's inputs from runs on four skies, and replayed only the
fusion, so that a trial took seconds. All figures are on correlator signal.

The cause was in three parts:

- The expected variances were a typical venue's. One factor from the residuals scaled them, but it came from a median, which reads exponential
  errors at about 0.6 of their variance, and it was then drawn a third of the way back to 1.
- Echoes move GPS and the pilots differently. In concrete GPS erred by 1.9 stated deviations and the pilots by 1.3.
- A lone device's pilots hide their errors. Each is read on the peak nearest to the reference, and the reference follows the fix. Their residuals
  gave a factor of 1.3 where GPS gave 2.5, although both erred by about 30 m.

## What was tried

The columns are the share of fixes within the stated 95% radius.

| Step | Lone, concrete | Pools of 14, concrete | Lone GPS, worst echoes | Lone, typical |
|---|---|---|---|---|
| A factor for each kind of peak, from squares, with a minute's memory | 75% | 85% | 95% | 96% |
| Pilots three times vaguer while they may be on side peaks | 85% | 88% | 95% | 97% |
| In place of that, pilots scaled by the factor of GPS | 87% | 93% | 95% | 97% |
| Residuals by size, and no factor beyond the envelope's (kept) | 89% | 92% | 93% | 95% |

The second step made typical lone fixes say 55% where they were 76%, and made them less accurate. Squares made a GPS device with one large echo
say 26% where it was 35%. Without the envelope's cap, pools in concrete said 86% where they were 98%, because the estimate's own noise sorted
equal fixes into different tenths.

We hoped that the shape of the GPS peaks would measure the echoes without residuals. At 30 dB-Hz noise bends a peak by 9%, as much as the echoes
do, and it changed nothing.

Whole runs on ten new skies then showed two more faults. Lone devices in a typical station said 66% where they were 88%. Their memory of the residuals was
dropped whenever the pilots' lock came into doubt, and the expected variance of a lone pilot is over twice the true one. The memory now outlasts that, and
those fixes say 86% and are 90%. And the 95% radius of pools held only 84 to 88% of their fixes, because we had counted a minute's residuals as some 40 degrees of
freedom. Lasting, exponential errors are worth about six, which also made a separate allowance for lucky geometries needless.

A fix with a bound of 10 km also had its confidence cut to 0.5. Such bounds come from a lack of confirmation, and in `five-riders` and `corridor` 98% of those
fixes were within 15 m. The cut is kept for a signal that has moved, or that contradicts the pool.

## The causes that the model left out

In the hunts the top tenth still said 98.2% and was 95.6%, and `radius95_m` held 90% of the fixes. We sorted the excess of misses in 160 scenarios of the independent hunt by what
the device knew. Fixes whose own signal was not in doubt and that used their own grid were calibrated. The others had three causes.

- **The stated error was that of the usual case.** The blend already weighed a misled geometry and a moved signal, to find its weight, and then forgot them. Two positions 25 m apart
  gave a blend at 99%. The error is now the mixture of those causes.
- **Peers err alike on all satellites** when they are misplaced or lie, so the residuals stay small. Their pulls on the position show it, and give a jackknife covariance.
- **A loose geometry had no case.** Where every pair is blocked, errors were twice the expected ones, but far under the case of a misled geometry.

| Step | Top tenth says; is | Within `radius95_m` |
|---|---|---|
| Before | 98.2%; 95.6% | 90% |
| The mixture and the jackknife | 98.1%; 96.4% | 92% |
| The loose geometry | 97.9%; 97.2% | 94% |
| 180 other scenarios, on later code | 98.3%; 97.3% | 94% |
| Those without the 9% of fixes whose bound `own_signal` has doubled | 98.2%; 98.2% | 95% |

The priors of the causes are round numbers and not measured ones. They cost ordinary scenarios a radius that is a sixth wider, which then holds 97 to 98% of their fixes.

The exponent that scaled the pilots by the factor of GPS stood for something real, and we had guessed the wrong thing. A pilot is not read on another peak. It is given 73 m of deviation
once it lies far from the middle of its taps, so the largest residuals, a quarter of them in concrete, looked the smallest. They now count at their size. The fit also leans towards the last fix,
since it keeps only the pilots near that. Dividing each variance by the information that survives the cut overdid it, and said 25% where 38% were. The sandwich variance says 29%.
In the two harshest venues the tenths from 0.7 to 0.9 said 75 and 84% and were 70 and 77%. They are now 78 and 84%. Lone errors there rose by 2 to 6% with the new weights.

`height95_m` held 75% across venues because the pool's height reaches a device through barometers whose biases differ by venue. With the geometry's expected variance it holds 97%
in sixteen overlapping workloads, and 87% in the worst.

## What remains

A device whose signal is moved, and that has no peer's signal to hold it against, says 99% like a sound one. The hunts draw that case far more often than any venue does, and no prior suits both.

In the harshest venues a lone device's top tenth, which holds 2% of its fixes, says 93% and is 88%. These are standing devices whose lasting residuals happen to be small. They have the
inputs of a device in a typical venue, whose top tenth says 98% and is 98%, so any cure for one spoils the other.

## The height

The barometer's bias is learnt from the satellites, with a lasting error that was fixed at 4 m. Lone devices in concrete learnt a bias that was
18 m wrong and claimed 4 m. The solution now states the part of its height's error that is not noise, and the bias is learnt no further than that
allows. Their 95th percentile of vertical error fell from about 50 m to 14 m.

## Blending the own position with the pool's

The fix used to be one or the other, for fear that a blend would need the geometry to be as good as it says. But a blend is no worse than the own
position for any weight up to twice the best one, while a choice needs the best weight to be over a half. These are root mean square errors.

| Devices | Own | Pool | Blend |
|---|---|---|---|
| Four by a doorway, beside a hall of 30 | 2.80 m | 2.11 | 2.06 |
| `mixed/slow-link` | 3.91 | 3.83 | 3.68 |
| Under the skylight | 4.94 | 6.77 | 4.55 |
| `five-riders` | 7.95 | 4.67 | 4.58 |
| `thin-link` | 8.23 | 3.16 | 3.12 |

The first blend kept the old choice's caution: it added half of the geometry's ambiguity to its expected error, and took one fix in ten for misled.
That gave `thin-link` 3.83 m, worse than the pool alone. The geometry's own expected covariance proved honest.

# How wide the bounds must be

## Problem

A fix is good only if its bound is at most 75 m. In random scenarios most seconds that are not good have an error well
under 15 m: small groups, blocked skies and weak signal lose to the bound. In ordinary runs the worst error was 0.3 to 0.4
of its bound, so we believed that a third of the bound was slack.

## What the bound is made of

Medians, in metres, at 5f86de9. The per-satellite figure is what differs between devices, before the shared 4.5 m.

| Scenario | Bound | Satellite σ, expected / overbound | Worst subset, RMS | Separation | Geometry σ |
|---|---|---|---|---|---|
| 40 standing | 38 | 3.6 / 4.5 | 6.7 | 1.3 | 2.4 |
| 20 devices | 47 | 5.1 / 6.6 | 8.2 | 1.9 | 2.9 |
| 10 devices | 71 | 7.7 / 10.7 | 11.7 | 2.9 | 5.4 |
| 5 devices | 138 | 11.9 / 17.4 | 17.6 | 4.0 | 15.5 |
| 40, with 140° of sky blocked | 97 | 3.6 / 4.5 | 16.7 | 5.2 | 2.5 |
| 60 at 5 to 10 dB-Hz, noncoherent | 138 | 19.7 / 26.2 | 25.6 | 8.0 | 2.8 |

## The belief was wrong

Ordinary runs have no wrong satellite, and the envelope allows one in every fix. `tails_bench fixes` puts one there, of
the size that is hardest to detect, with the worst echoes. The error that one fix in 100, 1,000, 10,000 and 100,000
exceeds is then about 0.39, 0.49, 0.58 and 0.67 of the bound. That line meets 1e-7 at 0.85 to 1.0. The slack is the
price of the envelope, and we took none of it.

Single weak peaks have worse tails than their stated Gaussian. With 8 devices on noise alone, the 1e-5 point lies at 5.9 σ
for peaks of 3.1 σ, 4.9 for peaks of 4.8, and 3.3 for peaks of 9.2, where a Gaussian has 4.4. One such peak is a wrong
satellite, which the subsets cover. A false peak *and* a reflection in one weak fix is covered only by the measured tail.

## Considered and not built

- **A reflection is never early.** A one-sided test would save part of the separation, which is 3 to 6% of the bound, and
  would stop covering false peaks and wrong ephemerides.
- **Remembering the echo scatter.** Ordinary halls have 5.6 m where the envelope's edge has 9.9. By our arithmetic that is
  worth 10 to 15% for 4 to 15 devices, and nothing above. It would also hide a sudden rise from undetected wrong peers.
- **Carrying the clock over.** It would help blocked skies on paper. But a reflection lasts, so the old clock has the same
  error, and the position would be smoothed through it.

## Confidence

From a Gaussian of the expected covariance, the tenths said 26, 45, 65, 86 and 98% and were 30, 49, 68, 83 and 96% (460,000
fixes). Too low at the bottom and too high at the top is what an uncertain variance gives. An even mixture of 0.55 and 1.45
times the variance gave 29, 45, 66, 84 and 97% on fresh seeds. The tenth from 0.1 stayed 13 points low. Those are fixes with
open geometry, which is often right by luck, so 12% of the mixture leaves the geometry out.

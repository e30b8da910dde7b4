# Real Wi-Fi ranging in the world

## The problem

The world's ranges had noise of 1 m plus 1%, and a flat 30% of pairs blocked by 4 m, redrawn every 10 s. Two public sets of Wi-Fi round-trip ranges are harsher in four ways.

| | The model | Measured |
|---|---|---|
| Over 3 m long, under 10 m and beyond 20 m | 15% and 15% | 4.5% and 62% |
| An error lasts | 10 s | While both ends stand |
| Over 12 m short, at 20 to 30 m and at 30 to 40 m | Never | 0.5% and 1.4% |
| Answered at 10 to 20, 20 to 30 and 30 to 40 m | All | 94, 54 and 13% |

The first two rows are from 25,238 ranges in Intel's WiFi-Location-Core-PE-and-Measurement-Database (BSD-3-Clause). The others are statistics of 499,317 ranges on one floor (doi:10.5281/zenodo.11558192).

## The design

`tools/fit_wifi_ranging.py` tabulates the error by 5 m of distance and twelve quantiles. A pair's quantile is a smooth Gaussian field over the places of both ends, so the errors' distribution is the data's, with no family assumed.

| Option | Why it was taken or left |
|---|---|
| A share of blocked pairs and an exponential, both growing with distance | The measured tails end near 30 m and are lumpy. A table needs no such choice. |
| Errors that decay with time | They correlate by 0.93 after 5 s, but that client moved at 0.3 m/s, and a standing one's scatter is 0.2 m. Time would let a standing pair average its error away. |
| **Errors that decay with the way walked** | The quantiles correlate by 0.5 after 5 m. A walker's errors thus change faster than the data's did in time, and a standing pair's never. |
| Losses drawn for each exchange | Every pair within 45 m would then be ranged in time, which is kind to a layout. |

**Assumed, since neither set shows it:** four fifths of a loss's variance belong to the place, and half of the short ranges last. Floors add no loss beyond their distance. The table already holds the noise of 0.64 m that is added to it, so the model is slightly harsher than the data.

A first form put each published share of answers at its band's middle. The band from 30 to 40 m then had 18% for 13, which the test of the world showed.

## What it showed

Claims that such ranges make false are counted apart, as `false_with_wifi_ranging`. Bounds must still hold, and none broke. That excuses claims which rest on no range too, so the tenth of a sweep that draws these errors tests its bounds alone.

- The excess passed for a layout a fifth too large. Levers erred by 9 m, and one by 1.7 times its claim. [The layout now fits that stretch](../position/lasting-range-errors.md).
- A hall of 22 with distances alone fell from 98% good fixes to 6 to 16%, with a sound rate of 98% or more. Nearly all of it is the reach of a ride, and [the cure that was tried](../position/sure-reach.md) broke a bound.
- Short ranges cost little there. Over half of them read less than any distance, and a range under -10 m is now left out of the layout. The rest still count as disputes, since in the envelope they are the best evidence of a wrong layout.

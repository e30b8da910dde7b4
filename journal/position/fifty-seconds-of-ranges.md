# Fifty seconds of ranges

## The problem

In `life/wide-mall` with an exact tuner, 67% of the seconds from 40 s were good. With the geometry's term set to zero, 85% were. In `life/mall` the two were 86 and 87%, so the geometry is no limit there.
The window was 25 s, but a loose device's oldest range was 15 s old: repeats of the last 2.5 s used up most of its 64 ranges.

## What was tried

The share of seconds with a term under 55 m, from `neighbourhood_bench short_ranging wide_mall --seeds 8 --duration 90 --from 40`:

| Kept | `short_ranging` | `wide_mall` |
|---|---|---|
| 25 s, one for each pair and 2 s | 0.46 | 0.85 |
| 50 s, one for each 5 s | 0.51 | 0.88 |
| 50 s, one for each 2 s up to 8 s, and then for each 6 s | 0.53 | 0.88 |
| That, and 128 ranges for a device with twelve partners or fewer | 0.57 | 0.89 |
| That, also for pairs that have not moved (chosen) | 0.56 | 0.90 |

A solve took 4.3 to 5.5 ms in every row, on a busy machine. I had taken a standing pair's old ranges for useless, but they average its noise: without them `ShortRanging.ALooseRoom…` failed.
The price is in the estimate. The median error in `short_ranging` rose from 1.9 to 2.3 m, since the fit takes the errors of steps for independent.

The new case `late_hop` ends a fast or a creeping ride at 50 s. In 60 seeds its worst error was 0.47 of the claim before, and 0.52 after. A ride under a repeater
[did break bounds](../bugs/repeater-hides-a-short-ride.md), with 25 s too.

## What gained nothing

Asking new peers first left a newcomer in the mall with ten partners at 5 s, as before. It can range only with the peers that it has found. The code is in 04bf2c14, "Try a hand that follows the frame, and asking new peers first".
Its first good fix waited for the census, which allowed that all of its peers were wrong until 10 s.

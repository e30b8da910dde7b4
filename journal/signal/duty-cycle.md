# Sleeping through the middle of the window

A [later design](signal-by-need.md) has replaced these rules.

## The problem

Three systems were to cost `canopyd` no more than GPS alone did in 0.1. A profile of 60 devices in real time, side by side with 0.1,
gave these milliseconds in each device-second:

| Part | 0.1, GPS | GPS | Three systems |
|---|---|---|---|
| Correlator | 3.5 | 2.5 | 6.4 |
| Relative navigation | 0.8 | 1.3 | 1.1 |
| The rest of `canopyd` | 1.8 | 2.3 | 3.2 |
| The world's samples | 3.7 | 1.8 | 5.0 |
| The world's network | 0.6 | 0.6 | 0.7 |

The correlator's kernels were already at the multipliers' limit. Outside it, no function had over 1.1% of the run. So the only large
saving was to take fewer milliseconds of signal, which also spares the world from making them.

## Where to cut

| Option | Verdict |
|---|---|
| End the window early | Not built. The signal's mean time moves 0.25 s from the reference's, and a ride at 100 m/s goes unseen for 46 m more. |
| Keep the middle | Not built. The mean time holds, but the ride term still grows by 23 m. |
| Keep both ends | Chosen. The mean time and the last block stay, and skipped blocks are empty ones, which all later code already handles. |
| GPS on fewer blocks than the pilots | Not built. It would save about 1 ms more, but a grid has one count of blocks, which the ride term reads. |
| Fewer lookout scans | Not built. They cost 0.35 ms, and a sidelobe would pass in any epoch without one. |

## When to sleep

These ran in virtual time on correlator outputs, over two to four skies. Each pair of figures is the good-fix rate awake and asleep.

| Rule | Time asleep | Result |
|---|---|---|
| Every device's bound is under 60 m | 3 to 24% | One device at the rim, whose bound is set by geometry, kept all awake. |
| The pooled peaks pass 27 deviations | Most | `station` 100 and 99.92%, but `station-20` 98.93 and 98.59%, and 40 devices with GPS alone 99.89 and 95.61%. |
| 38 deviations, and each device minds only its own bound | About 25% | Each newcomer's first grids woke all for five epochs. |
| The same, with four epochs' grace for a newcomer | 80% | `station` 99.98 and 99.43%: too much lost. |
| The same, with the gap counted in the pool's ride term | 80% | `station` 99.98 and 99.92%, `station-60` 99.96 and 99.90%. With GPS alone and a limit of 52 m, 99.62 and 99.28%. |
| The same, with a limit of 46 m | 7% with GPS alone | 99.55 and 99.52% with GPS alone. |
| The same, at 49 deviations | 13% in `station`, 46% in `station-60` | `station` 99.98% both ways, `station-60` 99.96 and 99.94%. Chosen, for the price below. |

I had guessed that noise would cost the fixes. It was the ride term: it took a grid's blocks to lie at the start of the window, and so
allowed for 0.64 s of unseen travel. A grid now says that it has a gap. More than half of the usual power means that a ride began
after the gap, and the gap counts only from 60 to 80% on, so that noise cannot carry the start across it.

I had also guessed that GPS alone had the most to spare, as its pooled peaks stand highest, at 52 to 60 deviations. But its bound is
50 m with ten satellites, and 60 m asleep. So GPS alone hardly sleeps, and misses its CPU target.

`station-20`, `deep`, `open-sky`, `distance-only`, `skylight` and all of `places/` but `third-of-sky` never sleep, even at 38 deviations. At that
threshold `bad-day` gave 94.47 and 94.71%, `shared-air` 99.94 and 99.81%, `slow-link` 98.65 and 98.75%, `street` 99.86% both ways, and
`third-of-sky` 86.42 and 86.38%.

## The price

On `station`, sleep widens the median bound by 0.8 to 1.4 m and the vertical bound from 55 to 63 m. The error's 95th percentile grows by
0.3 to 0.6 m, and that of the Doppler from 1.7 to 2.1 Hz. That takes its bound past the target of 35 m, which matters more than
CPU. So the threshold was raised until forty such devices stay awake.

After the cold start, `canopyd` with three systems and 59 peers took 1.7 times the CPU of 0.1 with no sleep, 1.25 times at 38 deviations, and
1.43 times at 49. The target of 1.0 is missed: with no correlator at all it would still take 0.68.

## The cold start

While devices search for the time, their CPU triples. A sixth of a cold start went to the secondary codes' signs, which were applied to every
shift in every millisecond. The parts of each primary period are now summed over the block first. For 45 devices over 9 s, the
correlator's samples fell from 2,735 to 2,434. Two cores are still overloaded for some seconds when 45 devices start together.

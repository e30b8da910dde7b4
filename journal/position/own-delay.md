# The own signal's delay limits a ride under a repeater

All figures are good fixes in percent, from `canopy plan --signal correlator --no-solo`. One sky's rate moves by up to 4 points when a change redraws its noise.

## The problem

In a crowd the own signal may always be a repeater's, and then neither its window nor its sky position need show a ride. The code was wrong in both directions.
It always trusted the window, which [broke a bound](../bugs/ride-across-the-line-to-a-repeater.md). And it threw the sky position away whenever partners were silent or a range disputed it.

A trace that computed each reach again without one doubt at a time showed that this rule was [most of the lost fixes](../bugs/late-lossy-link-widens-the-peers-ride.md).
Devices seemed deserted in 73% of the seconds at a loss of 12%, and in 6 to 12% at 2%. Beside a leaving train, 38 to 52% were disputed.

## The argument

A repeater's signal comes late by at least the device's distance *d* from the repeater. The timestamps give that delay against each peer. Wrong peers can hide it, so as many of the smallest as can be wrong are left out.

- **In one window,** a ride at speed *v* changes its path by under 5 m/s only over a stretch of 10 *d* / *v*. That is *d* / 10 for the fastest ride, and at most √(10 *d*) for a slower one of a second. A sound device measures about 15 m, noise included.
- **Between two epochs,** a device under one repeater has gone at most the sum of its two distances from it. A ride before the repeater began must have fitted into two windows. The larger of these ties a doubted sky position, usually at 33 m.
  The history must be unbroken for the 10 s in which the layout follows a ride, and back to the last answer of each silent partner.

## Each change, on sky 9101

| | `two-decks-slow-mesh` | `platform-and-train` | `ferry-hall` | `food-court` |
|---|---|---|---|---|
| 182d96dd | 53 to 68, on three other skies | 85.3 | 80.1 | 75.1 |
| The delay (31afc6d7) | 96.0 | 91.8 | 82.5 | 77.3 |
| And the three below | 99.7 | 96.9 | 84.4 | 72.6 |

Those three were run only together, but the trace tells the first two apart:

| Change | Its own effect |
|---|---|
| A silent partner is asked again at once (999fb34d) | `two-decks` is deserted in 7% of the seconds, from 75%, and its median reach falls from 32 to 17 m. Partners that are cut off count as lost sooner: 19% of `food-court`'s seconds, from 9% |
| A range is held against where two sky positions were at its time (d48881e4) | `platform-and-train` is disputed in 1% of the seconds, from 52% |
| The reach allows only for the rungs on which a ride has a level (19656a68) | None that showed. The mean count of wrong peers fell by 0.2 at most |

Narrower rides let a crowd sleep more deeply. Twelve devices that sent ten blocks each then stated 10 km in the first second of a fade, on 3 seeds of 64, and on 2 before. A crowd of under 20 now sends 17 blocks (18f5fa7f). Its CPU was not measured.

## Without timestamps

Commit 4bab1f4f trusts no window there, which covers the last wrong fix. It was taken back, since that fix has a sound twin and the cost is nearly all good fixes. Ranging in bursts might win some back, and was not tried.

| | `life/commute`, 130 s | `radios/handsets` | `radios/distance-only` | `radios/short-ranging` |
|---|---|---|---|---|
| Chosen | 79.1 | 97.8 | 99.8 | 46.0 |
| No window is trusted | 8.1 | 0 | 61.7 | 0 |

## Result

| Scenario | Skies | b367a66 | 182d96dd | 9ee92c5f |
|---|---|---|---|---|
| `two-decks-slow-mesh` | 9201, 9202 | 99.7, 99.9 | 52.9, 68.0 | 99.5, 99.3 |
| `deep`, 55 s | 9201 to 9203 | 99.2, 99.7, 99.9 | 99.0, 99.7, 99.7 | 98.4, 99.4, 99.7 |
| `abyss`, 60 s | 9201, 9202 | | 67.1, 69.5 | 62.7, 68.7 |
| `concourse-and-shop` | 9101 | 92.3 | 89.1 | 88.4 |
| `ferry-hall` | 9101 | 91.1 | 80.1 | 84.4 |
| `food-court` | 9101 | 85.4 | 75.1 | 77.2 |
| `mall` | 9101 | 98.5 | 96.0 | 94.5 |
| `open-platform` | 9101 | 89.3 | 86.1 | 85.9 |
| `platform-and-train` | 9101 | 96.8 | 85.3 | 97.1 |
| `school-on-wifi` | 9101 | 26.1 | 9.8 | 11.6 |
| `shuttle-pier` | 9101 | 98.9 | 98.6 | 98.5 |
| `small-rooms` | 9101 | 85.7 | 86.7 | 85.7 |
| `terminal-on-wifi` | 9101 | 83.5 | 71.1 | 71.3 |
| `train-on-a-thin-link` | 9101 | 96.9 | 84.5 | 90.4 |
| `train-stop` | 9101 | 96.6 | 89.6 | 96.0 |

Eighty audited scenarios, seeds 9500 to 9579, had one to four devices ride 25 to 100 m under a near repeater, with losses of up to 40%. Their 63,802 fixes had no violation or false claim, and the worst `ride` was 0.79 of its claim.
`hidden_hop` kept every lever on 30 seeds from 9401. An aimed hunt from seed 9300001 found nothing, but had only 18 scenarios.

## What is left

- **Partners that are really silent, and liars beside a device.** They still take its sky position away where no delay is proven: without timestamps, or with fewer peers than can be wrong. That is 15% of the seconds of `terminal-on-wifi`, and 6% of `food-court`.
  `Open.ACrowdOnASlowLink…` is the small case. A silence could be dismissed once later ranges keep its partner within reach, but a loose layout bends until such ranges fit. That was not built.
- **`deep`, `abyss` and `concrete` gain nothing.** In `deep` and `concrete` the peers' reach is 9 to 12 m, and the wide rides are of windows that date nothing. `deep`, `abyss` and `mall` lost a little.
  The likely cause is that a window no longer counts when its grid gives no sky position. That widened 1.8% of the seconds in `open-platform`, and was not traced in the others.
- **`school-on-wifi`** is limited by `own_signal`, and was not traced.
- **A ring's far side** could recede with time again if ranges were taken in the order of their times. I first meant to build that, but it only narrows the reach of a device that should not have been doubted.

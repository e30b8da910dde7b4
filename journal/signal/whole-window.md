# Integrating the whole window, with GPS's bits wiped off

[The manual](../../docs/receiver.md#the-correlator) has the method as it stands. Runs are in virtual time on the correlator signal.

## The problem

At 5 to 10 dB-Hz a plain GPS block keeps a ninth of its information on the delay, and a pilot that is integrated over 12 lags keeps a third. The bounds of `abyss`, and those of GPS alone, lay just over 75 m.

## What each part gains

I recorded the blocks of one run of each scenario, on sky 2, and ran the integrators on them. The figure is the RMS error of one slice's delay, in metres, under the pool's weights. It includes echoes.

| | `abyss` | `deep`, GPS alone | `station`, GPS alone | `concrete` |
|---|---|---|---|---|
| Pilots, 12 lags | 55.9 | | | 35.7 |
| Pilots, the whole window | 49.7 | | | 35.9 |
| GPS, plain | 120 | 44.8 | 19.8 | 35.2 |
| GPS, all bits known | 57.2 | 31.2 | 17.0 | 33.1 |
| GPS, all predicted bits wrong | 125 | 45.1 | 19.8 | 35.2 |
| GPS, a third of the satellites' bits wrong | 66.2 | 34.0 | 17.8 | 33.5 |

In `abyss`, where echoes hardly count, the slices state 51.0 and 58.5 m for those 49.7 and 57.2. Their powers are within 3% of the plain ones. The old pilots had read 23% high there.
Eleven other widths and shares of the fading models moved no error by over 0.7%, so they are not tuned.

| Good fixes, % | Skies and length | Before | After | Target |
|---|---|---|---|---|
| `abyss` | 16 of 90 s | Not run | 62.8 (36 to 89) | 60 |
| The same, skies 1 to 4 | 150 s before, and 90 s after | 37.1 | 67.5 | |
| `station`, GPS alone | 16 of 90 s | 65.1 (0 to 99) | 73.2 (0 to 99) | 75 |
| `deep`, GPS alone | 16 of 90 s | Not run | 16.9 (0 to 50) | 45 |
| The same, skies 1 to 4 | 4 of 90 s | 0.3 | 31.2 | |
| `places/concrete` | 4 of 70 s | 53.6 | 54.8 | |
| `places/five-riders` | 8 of 70 s | 72.5 | 78.9 | |
| `life/weak-start` | 4 of 55 s | 98.3 | 99.0 | |
| `life/late-night` | 4 of 130 s | 85.3 | 85.2 | |

The command is `canopy plan FILE --set duration_s=N --signal correlator --no-solo --skies N`. The runs are shorter than the scenarios, and count from 30 s on.
In the first five rows, "before" is 33e5f69e, and "after" is f5d93d77, which has that day's other changes too, among them the words that a device learns from earlier frames.
`five-riders` compares the two integrators at 9cb10578. The other rows compare the commit that first sent whole messages with c274c895.

At f5d93d77, over two skies of 60 s, `station` has 100.0% and `deep` 98.4%. I did not run those before.

## Choices

| Choice | Why |
|---|---|
| Each satellite is weighed by the others alone, exactly | A bias of a few tenths of a deviation is the same at every device, and 60 devices make a sure peak of it. So even a coarse search over all satellites was ruled out. |
| The mean of the exact filter at each lag | Levinson's recursion gives it, and one autocorrelation for each tap applies it. The prototype kept the whole matrix for 11 models. Whittle's approximation, which the 12 lags used, fails for a line narrower than the window resolves. |
| A mean over the paths, and not the best one | On a faint signal the best path is often wrong, and the power would read low. The census counts witnesses by that power. |
| A floor under each satellite's likelihood | A hidden satellite would otherwise vote for the steadiest fading, and one with wrong bits for the widest. |
| Plain blocks if a quarter of the others contradict the path | The first rule compared the summed evidence. With carriers 5 Hz apart, as under a wrong velocity, three that agreed outvoted the rest, and the mean power was 0.87 of the true one. |
| Page's test of the bits, for each satellite and for all together | Without the common test and that count, wrong bits in `abyss` gave 142 m and 0.74 of the power. Now they give 125 m and 0.95. |
| Equal shares for blocks with known and unknown bits | [The best weights hid a ride](../bugs/known-bits-outweigh-the-end-of-a-window.md). |

## Tails

A hidden satellite beside steady ones is integrated along one path, so its noise is nearly exponential. The table has the height that the highest point of its image passes, from `tails_bench hidden DEVICES CN0 TRIALS [coherent]`.

| Chance | Plain | Integrated | The same, divided by `tail_factor` |
|---|---|---|---|
| One device at 13 dB-Hz, 1e-3 | 4.36 | 7.33 | 3.67 |
| The same, 1e-5 | 5.73 | 11.16 | 5.59 |
| Three at 8 dB-Hz, 1e-4 | 4.97 | 7.52 | 5.08 |

A first factor, which I had derived for one tap, left 6.17 and 5.56. True peaks need no more margin than before: for one device at 8 dB-Hz, one error in 1,000 passes 2.75 of the stated deviations, against 3.83 with plain blocks.
For ten devices at 10 dB-Hz at the envelope's edge, the median bound falls from 662 to 126 m, and one error in 1,000 passes 0.51 of its bound, against 0.37.

Several tests took a slice's noise without a signal for its noise beside one. That was nearly right for plain blocks, and is wrong by a factor of 3 to 5 now. The peak's shape, the pool's power, the census's strengths and a grid's own place now add the product of signal and noise.

`canopy hunt --size 600 --steps 2` ran 38 scenarios with GPS alone from seed 71000, and 30 with three systems from seed 72000, on rides, trains, clock steps, noise and interference. It found no violation or false claim in 44,553 covered fixes.
Few of those had a weak crowd, so I added twelve runs of 22 to 30 devices at 7 to 16 dB-Hz, with a hop, a slow ride or a clock jump every 5 s. In 15,311 fixes the worst `own_ride` reached 0.70 of its claim, and the worst `pool_ride` 0.50.
The eight that I also ran without the change all had less availability.

## Soft decisions for unknown bits: not built

A third of the seconds have no known bits. The commit "Study soft decisions for unknown GPS bits" has a model of two estimators that are linear in their evidence, with the oscillator's path given.
One uses that a bit is real, through the squared blocks. The other takes the bits from two satellites that are known to send the same edition of the page.

| Share of the information kept, standing / walking | Plain | Squared blocks | Two satellites | Both | Known bits |
|---|---|---|---|---|---|
| 8 dB-Hz | 0.11 | 0.12 / 0.11 | 0.15 / 0.11 | 0.16 / 0.12 | 0.80 / 0.42 |
| 13 dB-Hz | 0.27 | 0.35 / 0.29 | 0.45 / 0.32 | 0.49 / 0.33 | 0.91 / 0.63 |
| 18 dB-Hz | 0.55 | 0.71 / 0.61 | 0.74 / 0.63 | 0.79 / 0.65 | 0.97 / 0.81 |

I had hoped for more from subframes 4 and 5, until I learnt that the satellites in view send about three editions of them. By my estimate both together would give 1 to 3 points with GPS alone, and none in `abyss`.
The slice's power would then scale with an estimated level, and the pool dates a ride by that power.

## What sets the bounds now

From a trace of one device on sky 2, before devices learnt any words:

| Metres | `abyss` | `deep`, GPS alone | `station`, GPS alone |
|---|---|---|---|
| The storm's level, with every peer sound; known / unknown bits | 42 / 53 | 58 / 63 | 56 / 56 |
| Geometry and travel add | 6 | 7 | 6 |
| Wrong peers add | 10 to 25 | 7 to 20 | 5 to 10 |

With GPS alone the storm's level rests on the sky's geometry and the shared excess path, so less noise hardly lowers it. Two of the 16 skies give no good fix in `station` at all.

In `deep`, the test for a wide repeater costs the most. With unknown bits only 5 to 20 of 60 places are sharp, and a fifth of all seconds have no bound within 250 m. With known bits it still counts up to six more peers as wrong.
Without that test, sky 2 had 30% good fixes, against 19%. A test of the places' correlation would be stronger against one antenna, but it would pass a group that is partly under one, so I left it.

In `abyss` a ride sets the bound in 15% of the seconds. The own window is too faint to date one, and the ranges leave about 48 m. Predicting each block's phase along the fitted path would help, but that path is fitted to the very blocks under test.

## CPU

| Microseconds for a part of 43 blocks, warm | Before | After |
|---|---|---|
| 24 satellites of three systems | 55 | 120 to 140 |
| GPS alone | 1 | 40 |

In real daemons the integration took about 1.1% of the CPU in a station, or 0.23 ms a second. A third of it is in the two vector kernels.
Leaving out the ramps and GPS's bits on any strong signal cost `five-riders` about 2 points, so only a device with a short window does that.

Scheduling blocks without a sort, vector sums of the quarters, an unrolled decoder and that saving took the module from 3,254 to 2,664 samples, in two runs of a station at once on one core. Most of the rest is cache misses on the window's 160 kB of blocks.
A table of shifts ordered by the fraction of a tap gained nothing that I could measure, and was not kept.

# Scans in 16 bits that share a spectrum

## The problem

A *scan* correlates one block of one GPS satellite at all 2,048 lags. At the daemon's default limits a cold start makes about 60,000 of them, and they were 46 of its 89 ms a second.
Each folded four quarters, took the carrier off each, added them as floats, and made two float transforms.

## The design

A block is folded in one pass, and transformed in 16-bit integers, in three passes of 8, 8 x 4 and 8 points. Only one exchange of 128-bit blocks depends on the vectors' width, so one source serves AVX-512, AVX2, SSE and NEON.

A fold is periodic in 1 kHz, so guesses whole kilohertz apart have the same spectrum, shifted by whole bins. Searches deal such a *comb* together, and each further guess costs only a product and the transform back.

| Microseconds for a scan, on a busy Sapphire Rapids (`dsp_bench`) | AVX-512 | AVX2 |
|---|---|---|
| Before | 17 | 24 |
| 16 bits alone, one block to a call | 7.0 | 10 |
| Six blocks to a call | 4.7 to 5.4 | 8.9 to 9.7 |
| In a comb of 4 | 2.5 | 3.1 |
| In a comb of 9 | 1.7 to 2.5 | 3.4 |

A further guess has about 5,100 vector operations, which is 1 µs on two ports. The ranges are what the core's other thread did to repeated runs.

| Loss against doubles (`scan_test.cpp`) | dB |
|---|---|
| Noise, alone or in a comb, with gaps, at a sixth or eight times the usual gain | 0.005 |
| Pulses, or a sweep at the band's edge, 20 dB over the noise | 0.005, 0.025 |
| A tone as strong, if the jammer filter has not cancelled it | 0.22 |

## Options

| Option | Result | Verdict |
|---|---|---|
| A call for combs in `hal::Correlator` | Five wrappers and the remote protocol would need it, with a pivot for the code's slip | Not built. The scanner keeps the last call's spectra, and the search only orders its calls. Each guess keeps its exact replicas |
| Powers summed in 16 bits, and four phases of each code | The prototype: a fifth fewer operations, and a loss of 0.13 dB. Noise has 10 counts there, so a jammer at the band's edge would round it away | Floats, and 16 phases that all codes share |
| Phasors of scale 8, at which no input can overflow the fold | 0.012 dB, and 0.39 under the tone. A lag on a peak's flank was 14% off the taps, which an old test refused. We first blamed the 16 phases, but 32 changed nothing | Scale 16 |
| A ring of frames interleaved for VNNI | It would save 40 of the fold's 80 operations a row, on one instruction set, for another 1.8 MB | Not built |
| Whole combs in the deck | The likelier middle frequencies would no longer come first | A comb wider than 3 kHz is dealt as its inner and its outer half |
| One fold for all satellites, at edges and frequencies on a shared grid | On paper it saves a tenth of a cold start, and loses signal at the edges | Not built |

The half-band ring held 320 frames, and a late device filtered its 400 again for every guess. It now holds 440, and the filter fell from 5.6 to 1.5 ms a second.

## The sums over places

Once scans were cheap, summing the satellites at 700 places was the largest part, at up to 20 ms a second. We expected its loads, which straddle cache lines, to be the limit.

| Microseconds for one guess, the best of 60 | 3 km, AVX-512 | 3 km, AVX2 | 10 km, AVX-512 | 10 km, AVX2 |
|---|---|---|---|---|
| Before | 266 | 379 | 3,220 | 4,760 |
| Scores transposed, so that every load is aligned | 210 | 336 | 1,930 | 4,280 |
| Without GCC's copy of each sum and index for each load | 243 | 361 | 2,620 | 3,830 |
| Both | 215 | 280 | 1,620 | 3,210 |

That is far from the factor of two that the ports allow, probably because the scores of ten satellites fill the first cache. The sums are the same to the bit.
Summing every second clock, and then the best few in full, should save another 40% and is not built.

## A round beside a pull-in

A hit that is not clear takes a second to confirm, and the next deep round ran meanwhile. A device without its peers' clocks now skips that round if noise seldom gives such a hit.

## Result

Twelve real daemons start cold at 15 to 20 dB-Hz, at the default limits, on three cores of a busy machine. The builds ran in turn, by `bench/receiver/steering/phases.py`. Every answer was checked.
The new builds also have a cheaper tracking correlator, and [read the time sooner](the-time-in-the-first-window.md).

| Mean CPU to the first fix, ms | Four seeds | Mean | Ratio | First fix |
|---|---|---|---|---|
| 2a8cfd6a | 1,538, 1,753, 1,289, 1,826 | 1,601 | | 11.1 s |
| With the scans | 726, 605, 760, 696 | 697 | 0.43 | 7.5 s |
| And the last two sections | 719, 600, 659, 507 | 621 | 0.39 | 7.7 s |

The aim was 0.35. Of a cold second's 95 ms, scans are now 31, the sums over places about 15, scores 4, and the free fits of four peaks 7. Fresh memory for the profiles is about 4 more.

## Recordings

`canopy acquire --ms 300` spent nine tenths of its time on float transforms of the pilots' codes, which fill 8 or 16 frames. One more kernel transforms across the frames, and the scans' transform does the rest.
On a real recording the CPU fell from 28 to 9.2 s, and all 27 lines were the same. The levels leave room for a signal without noise, so the coarse search loses 0.05 dB for BeiDou and 0.1 for Galileo. Each peak is then measured as before.

## A mistake

The kernels first held their vectors in `std::array`. On ARM, GCC compiles its implicit constructor without NEON, so the cross build failed until a small array of our own replaced it.

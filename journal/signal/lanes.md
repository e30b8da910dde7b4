# All satellites in one pass, on lanes

## Problem

Tracking ten GPS satellites and eighteen pilots took 7 of a daemon's 34 ms a second on a metro line. The samples went through
two filters, GPS was folded and wiped for each satellite, and a pilot paid four products for each chip and tap.

Times here are from a Xeon (Sapphire Rapids) whose other threads were busy, so single readings move by a fifth. Losses are measured
with the noise added once with each sign, which cancels it from the mean and gives a hundredth of a decibel from 200 ms.

## The design

A frame is cut into 64 lanes of 16 chips and transposed. A filter is then an average of rows, a code is a mask of subtractions, and
the carrier comes off once for each lane. That is two byte operations for each chip and tap, and one filter for all systems.

A first prototype, for AVX-512 alone, took 0.54 of the old time. It had four faults, and its loss mattered more than it seemed.

| Fault | Cause | Cure |
|---|---|---|
| It needed an RMS of 16, and strong signals wrapped around | A byte held a lane's whole sum, which overflows at 4.4 sigma | The byte starts at half of the lane's total and loses the negative chips, so it holds half the sum, at no cost. A frame that is still too loud or too quiet is scaled and filtered again. A pilot over 53 dB-Hz is correlated again at a lower level, and GPS is then folded. |
| It assumed white noise | Its taps undo the filters' droop, so their noise depends on the colour | Each frame measures five lags of its rows. A C/A code's likeness to its own next chip is counted too: it moves the floor by 1%. |
| It fell back beyond 10 kHz | The carrier is held still for a lane | Replicas are grouped by frequency, and the samples are mixed by whole kilohertz for each group. |
| GPS's half-chip taps read 3% high | The code's first side lobe aliased at two rows a chip. It also moved the peak by up to 1.8 m | The filter's last stage has a null at 1.5 cycles a chip. The mean error of a tap is under 0.8%. |

## A tenth of a decibel is too much

Raising and lowering every signal by 1 dB, on four skies of drawn correlations, gave these slopes of the good-fix rate:
0.8 points a decibel in `station`, 8 in `deep` and 20 in `abyss`. The first version lost 0.1 dB more than the old correlator, which is two points
in `abyss`. So speed was traded back for loss. The savings in this table are computed from the spectra, and their sum was measured.

| Change | Saves, dB | Costs |
|---|---|---|
| Lanes slide by eighths of a sample, not quarters | 0.04 for a pilot | One average a row |
| They slide by three weights that smooth all lanes alike, before the transposition. Linear interpolation leaves some lanes sharp and some blunt | 0.04 for a pilot | Nothing with AVX-512, as it needs no blends. More with AVX2 |
| Carriers have 64 phases, not 32 | 0.01 | Two more look-ups |
| A carrier over 3 kHz comes off twice in a lane | 0.02 on average, 0.16 at 8 kHz | A fifth more for those satellites |

| Loss against an ideal correlator, dB | 1.2 kHz | 3 kHz | 4.4 kHz | 8 kHz | 9.9 kHz | 41 kHz |
|---|---|---|---|---|---|---|
| GPS, before | 0.06 | 0.05 | 0.07 | 0.05 | 0.07 | 0.13 |
| GPS, now | 0.09 | 0.12 | 0.12 | 0.15 | 0.17 | 0.12 |
| A pilot, before | 0.05 | 0.06 | 0.06 | 0.05 | 0.06 | 0.23 |
| A pilot, now | 0.07 | 0.11 | 0.09 | 0.13 | 0.17 | 0.25 |

The pilots' rows leave out 0.07 dB that the test's own pilot loses. At 41 kHz most is the code's slip within a quarter.
The drawn correlations now have the lanes' loss too, so that they are no kinder than samples.

Two and three bit planes with a population count would be quicker, and lose 0.65 and 0.29 dB. At these slopes they were not built.

## What went wrong on the way

- **Each frame chose its own gain.** At the edge of the allowed range some frames were scaled and some were not, and the unequal weights lost 0.3 dB.
  A pass now keeps its gain for as long as that suits.
- **The noise floor read 0.3% high.** A table of cosines rounded to 63 has 0.25% more power than its amplitude says.
- **GPS reads up to a metre off in a single block,** with a mean of zero. A frame's edges cut two or three chips, and the code repeats with the frame,
  so that does not average out until the code has moved. It is far under the noise of any signal that lanes serve.
- **The kernels cannot be sanitized as they are.** GCC had not compiled the unrolled loops after seven minutes. With the pragmas taken out it needs one, and the
  tests of `dsp` then found nothing, but an epoch took 158 ms. The sanitized programs leave that file plain, and [the tests now link a checked copy](around-the-kernels.md#the-sanitizers).
- **I expected the overhead around the loops to matter most.** With both threads of a core busy, the time is the count of vector operations
  at one a cycle, and little else.
- **Looking up sums of four chips,** with satellites in the lanes, does four times the work of a mask with AVX2. On paper, building its tables takes all of that back.

The fold stays for GPS in the narrow band, where there is no filter to share. The narrow band's pilots keep their exact filter, and its output is transposed.

## Result

An epoch of ten GPS satellites and eighteen pilots in `dsp_bench`, run alternately three times. ARM's figures count the vector kernels' instructions under qemu.

| | Before | First version | Now | Share |
|---|---|---|---|---|
| AVX-512 with VNNI, ms | 10.0 | 6.1 | 6.8 | 0.68 |
| AVX2, ms | 16.6 | 11.0 | 11.4 | 0.68 |
| The narrow band, ms | 8.8 | | 7.7 | 0.88 |
| With the oscillator 40 kHz off, ms | As without | | 10.5 | 1.05 |
| Cortex-A53, millions | 220 | 77 | 84 | 0.38 |
| Cortex-A76, millions | 131 | 76 | 80 | 0.61 |

The first version's times are scaled from other minutes, by the old correlator's. The noise of a code phase, from early and late taps, rose by 0.7 to 1.6%.

Whole runs on samples, in virtual time, on 15 skies. The three builds differed only in the correlator and in [the generator](../testing/sparse-combs.md). No run had a violation.
The errors are those of the mean difference.

| Crowd | Good fixes before | Lanes add, points | The sparse generator adds | Lanes widen the median bound | The generator widens it |
|---|---|---|---|---|---|
| 20 devices at 13 to 18 dB-Hz, 50 s | 97.9% | 0.2 ± 0.4 | 0.4 ± 0.4 | −0.1 ± 0.6% | 0.9 ± 0.8% |
| 24 devices at 10 to 15 dB-Hz, 60 s | 87.4% | −1.0 ± 1.0 | −1.7 ± 1.4 | 0.6 ± 0.4% | 0.6 ± 0.8% |

These runs cannot resolve half a point. The slopes say that lanes cost about 0.05 points in `station`, 0.4 in `deep` and 1 in `abyss`.
The one clear change is in the fainter crowd, whose 95th percentile of code phase error rose by 2.6 ± 0.6%.

## What stands in the way

The aim was a quarter of the old time. The masks are at their floor, and are under half of what is left. In a daemon the filter is 30%, and the scalar work for each frame and quarter a fifth.

- GPS blocks are staggered, so each call filters up to 20 frames again. Pull-ins filter the same frames as the window, and were a quarter of all frames on a short line.
- A frame at the edge of a GPS quarter is despread twice.
- An oscillator that is far off is mixed away in floats, which takes back the whole gain. Mixing in bytes would not.
- Anything more must drop bits or milliseconds, which is only free where the pool has bound to spare.

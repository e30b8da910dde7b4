# Fold first, then correlate

## Problem

The whole daemon may use 12 ms of CPU a second, and 12 satellites at 9 taps over 860 ms of samples are 380 million
multiplications. The budget for the correlator was 4 ms. All times here are CPU time on one core of an AMD EPYC that
other builds were sharing, which moved single readings by up to a factor of 2. The table has medians of three.

## Options

| Design | AVX-512 | AVX2 |
|---|---|---|
| A grid for every millisecond, from the same kernels | 3.8 ms | not measured |
| Fold each 5 ms into one, then correlate | 2.2 ms | 4.1 ms |

The first row (`bench/dsp/rivals_bench.cpp` at 9aa7d87) is only its two inner loops, on data in the cache. It leaves
out unpacking the samples, the carrier's phase, the noise floor, interpolation and the search for jammers. The second
row is the whole correlator, and is still quicker.

Folding gives up the millisecond grids. The device never needed them: four quarters show a Doppler error of up to
100 Hz and where the bit's edge lies. Folding blurs the code by the 0.003 chips that it slips in a millisecond at
5 kHz, evenly about the centre, so the replica is placed at the centre of the samples that arrived.

## What did not help

AVX-512 VNNI has one instruction for the multiply and the add. I expected a gain, and measured 3.2 ms against 2.3 ms
in the same run. Highway 1.0 does not enable its intrinsic, so it went in as inline assembly, which may be the cause.
It is out again.

## The transform

A scan is two transforms of 2,048 points.

| Library | Time | Licence |
|---|---|---|
| Eigen's default | 25.9 µs | MPL |
| KISS FFT | 14.8 µs | BSD |
| FFTW, estimated / measured plan | 1.31 / 1.17 µs | GPL |
| 114 lines on Highway, AVX-512 / AVX2 | 1.36 / 2.00 µs | ours |

FFTW is the quickest, but the device is meant for firmware, where the GPL would not do. The permissive libraries in
Debian would make a scan five times as dear. So the one size that we need is written here, and tested against Eigen's.

## The resampler

It first called a dispatched kernel for each output sample, and summed the vector's lanes twice. An epoch from
2.6 Msps took 23 ms. With the loop inside the kernel, and one folding sum for I and Q together, it took 7.9 ms.
A Kaiser window in place of Blackman's passes the same tests with 16 taps for 24, and with a quarter of the phases the
table fits the first cache: 6.1 ms against 7.3 ms, run alternately.

## Half the taps

With the pilots beside it ([pilot-correlator.md](pilot-correlator.md)), GPS had to get cheaper. In a profile of 30 daemons
its taps took 1.1 ms a second, folding 0.8, the autocorrelation 0.45, tuning the carrier 0.35 and the wipe-off 0.3.

Twelve taps half a sample apart were twice what the band holds. These are the least-squares errors of other lattices:

| Taps | Spacing, samples | Phases of the stored code | Error in a tap, of the peak | Bias of the peak |
|---|---|---|---|---|
| 8 | 0.5 | 2 | 0.17% | 0.15 m |
| 7 | 0.75 | 4 | 0.02% | 0 |
| 6 | 0.75 | 4 | 0.2% | 0.15 m |
| 6 | 1 | 2 | 0.6% | 0.44 m |
| 5 | 1 | 8 | 0.8% | 0.51 m |

Six at 0.75 keep the 0.3 m that the tests demand. The noise's colour is now measured once a block, and its level in each
quarter as before. The carrier was being tuned again for every block, because the device asks in order of time and the
correlator kept only the last one. It now keeps one for each satellite. Together these took an epoch from 3.3 ms to 2.2,
run alternately on a busier machine than the tables above. Two stages in each pass of the transform took a scan from 10.6
to 8.7 µs. Folding is now the largest part, and is at four products a sample.

The reason that VNNI was slower above was a spill, which the pilots' entry explains. With that cured it gains GPS 3%.

The resampler now multiplies in 16 bits, which halves its table and its loads. From 4 Msps it went from about 10 ms an epoch
to 7. I had hoped for 3, and it is still dearer than all correlation together, so 8-bit samples at a band's own rate bypass
it and the floats altogether: 1.2 ms a second against 10 at 4 Msps.

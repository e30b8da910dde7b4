# Pilots at one value a chip

## Problem

Galileo and BeiDou bring about 18 more satellites at twice the sample rate, and the daemon was meant to cost no more than
before. GPS is cheap because its code repeats each millisecond and can be folded. Folding costs 4 products a sample, which
is 16 a chip at 4.096 Msps, and five taps on unfolded chips cost 20. So folding a code of 4 or 10 ms gains nothing.

All times are CPU time for an epoch of 860 ms, on one core of an AMD EPYC (Zen 4) whose other cores were busy.

## The lattice

A shared matched filter leaves one value a chip for each tap, but only at the phases that it computes, and a satellite's
code phase is anywhere. So taps are taken on a lattice and interpolated. These are least-squares errors, computed from the
BOC(1,1) spectrum in a band of 4.096 MHz, at the worst phase:

| Phases a chip | Taps | Error in a tap, of the peak | Bias of the peak |
|---|---|---|---|
| 3 | 4 | 7.7% | 2.8 m |
| 3 | 5 | 5.9% | 2.1 m |
| 4 | 5 | 0.5% | 0.15 m |
| 4 | 6 | 0.3% | 0.15 m |
| 5 | 5 | 1.1% | 0.3 m |
| 5 | 6 | 0.06% | 0 |

I had expected to need five phases, as the taps are 0.2 chip apart. Four are better for five taps, because they span a
whole chip and so never extrapolate far. A millisecond has 1023 chips and 4096 samples, so the chips slide by four samples
in it. Each run of 32 chips has filter taps of its own for that.

## The inner loop

The loops are in `bench/receiver/dsp/rivals_bench.cpp` at 582bf2f. They run 18 pilots on data in the first cache. Only the
first row computes a checked result: the others have its shape and about its overhead.

| Loop | Time | Loss |
|---|---|---|
| Bytes, multiplied in pairs and added in 16 bits | 2.10 ms | 0.02 dB |
| The same with VNNI | 1.42 ms | 0.02 dB |
| VNNI, with Gauss's three products for a complex one | 1.48 ms | |
| Two-bit samples and a three-level carrier, by popcount | 0.71 ms | At least the 0.55 dB of two bits |
| No shared filter: four samples a chip | 8.37 ms | |

Popcount would save 0.7 ms of the daemon's 10 or more. Half a decibel is an eighth of a cluster's signal, in venues
that are short of it, and the loop needs an extension that AVX2 lacks. So it lost. Three products save multiplications,
but then the loads are the limit. VNNI is in, and the same source without it serves every other instruction set.

I counted VNNI out at first, since the multipliers do the same work either way, and since it had been slower for GPS
([correlator.md](correlator.md)). It was slower again when I put it in: 2.8 ms against 2.2. The disassembly showed why.
Inline assembly on a member of an array element keeps the whole array in memory. A local copy of the sum cures that.

## What else was decided

- **Blocks start on whole milliseconds.** A pilot has no bit edges to follow. With whole frames the kernel needs no masks,
  and the offset of the unsigned carrier can be taken out with one sum that all satellites share.
- **Frames are filtered alone,** as if zeros lay around them. That spoils 0.3% of the values, and leaves no state, no ring
  of filtered frames (3 MB) and no delay. The price is that a caller must ask for all pilots at once. The search for the
  time first asked for one at a time, and the filter then took 8 ms a second in place of 1.2.
- **The jammer filter comes first,** at the full rate. After the half-band filter, a jammer 30 dB up would turn each
  frame's edges into pulses. It fits 2,048 samples at a time in either band, so it needed no second transform.
- **Shifts of whole milliseconds share their work.** Those that are a primary period apart differ only in signs, so a frame
  needs 5 correlations for Galileo and 11 for BeiDou, however many shifts there are. A block of 18 pilots at 256 shifts takes
  0.38 ms. At 3.6 µs for each block it would take 17 ms.
- **The noise needs no autocorrelation,** as a long code is white. A strong pilot adds to the measure, and I first took all
  of its peak power out again. That read 0.2 dB too high at 50 dB-Hz: only the aligned phase holds the whole peak, and the
  mean over the phases is the integral of the squared peak, about half.

## Result

| Epoch | AVX-512 with VNNI | AVX-512 | AVX2 |
|---|---|---|---|
| 12 GPS satellites, as released | | 3.3 ms | 4.2 ms |
| 12 GPS satellites | 2.2 ms | 2.2 ms | 2.9 ms |
| 10 GPS satellites and 18 pilots, first version | | 7.7 ms | 9.0 ms |
| The same now | 5.2 ms | 5.5 ms | 6.5 ms |

The bare loop is 1.4 ms of those 5.2. The rest is GPS (1.8), the chip filter (0.9), the half-band filter (0.4) and the work
for each frame around the loop. So three systems do not come for the price of one, and no kernel that I could find makes
them. The cost is in proportion to the milliseconds that are correlated, and that is the lever which is left.

The kernels had never compiled for ARM with GCC 12: Highway also builds them for SVE, whose vectors cannot be kept in
arrays. SVE is now left out, and the tests that run on each instruction set pass for NEON under QEMU.

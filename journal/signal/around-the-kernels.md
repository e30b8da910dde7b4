# The work around the correlator's kernels

## Problem

After [the lanes](lanes.md), `dsp` took 12.5 ms for each device-second of a short metro line with a cold start and a tunnel. Tracking took 7.2, of which 2.1 were outside the vector loops.
Times are from `perf` on 56 real daemons, on a Xeon (Sapphire Rapids) whose other threads were busy. Functions that had not changed took the same time in both runs, to 2%.

## Each change

| Change | Functions, in ms for each device-second | Before | After |
|---|---|---|---|
| A block picks its kernel once, follows its code without a division, and has its chips fetched ahead | Bookkeeping | 1.09 | 0.69 |
| A quarter's cells are made in vectors, and their scale does not wait for their peak | Taps to cells, and the test for loudness | 0.54 | 0.22 |
| One instruction looks up a lane's carrier, with VBMI. This includes the gain of fetching ahead | Despreading | 2.74 | 2.20 |
| The frame after next has its first line fetched | The test for silence | 0.17 | 0.07 |
| Scans keep frames in pairs, as the fold multiplies them: 2,800 operations for 5,100 | Folding, and its frames | 1.75 | 1.68 |
| The word decoder scores by a table, and prunes without branches | Decoding | 0.19 | 0.10 |
| **All of `dsp`** | | **12.5** | **11.2** |

None of these changes a loss. In `dsp_bench`, with old and new sharing a core, an epoch from far memory went from 6.8 to 5.6 ms. Run in turn, it went from 11.9 to 10.2 with AVX2, and a lone scan from 6.2 to 5.0 µs.
ARM's vector kernels have as many instructions as before, 84 and 80 million, and only the scalar work around them has shrunk.

A front end that is off its frequency or its level is now mixed in 16 bits, in 13 operations for 32 samples, where it went through floats. An epoch with the oscillator 40 kHz off fell from 9.7 to 6.1 ms, and the tests of the loss hold as they were.

## A cold start

Twelve real daemons start cold at 15 to 20 dB-Hz and the default limits, by `bench/receiver/steering/phases.py`, with the builds in turn on four cores. Every answer was checked. The last build also has other changes to the daemon, of the same day.

| Mean CPU to the first fix, ms | Four seeds | Mean | Ratio | First fix |
|---|---|---|---|---|
| 2a8cfd6a | 2,020, 2,004, 1,870, 2,075 | 1,992 | | 11.5 s |
| 8a684e8c | 675, 667, 715, 608 | 666 | 0.33 | 7.4 s |
| 35bfc9cf | 641, 633, 710, 537 | 630 | 0.32 | 7.5 s |

These seeds are kinder than [the earlier four](scans-that-share-a-spectrum.md#result), which gave 0.39. So the gain is 5%, and the ratio lies between 0.32 and 0.37, for an aim of 0.35.

## What went wrong

- **The first version gained nothing that real daemons showed,** though the benchmark gained 14%. We had counted instructions, and the time was in chains of loads: a block, then its code, then the code's table, each evicted from the first cache by 75 kB of rows and sums. Blocks now hold a copy of what they need, and each fetches for the next.
- **The fold is limited by the second cache,** not by its operations. It reads 90 kB for each scan, so halving the operations shows in the benchmark and hardly in a daemon. It stays for processors with a wider path to that cache, on which we could not measure.
- **A late search evicted the frames that it needed.** It asks for frames that the source no longer holds, and the ring of pairs gave those a place. A cold start then filtered each frame four times.
- **Fetching the next frame between the blocks,** and not in bursts inside the filter, changed nothing: 5.6 ms both ways. It is in 0ccdd627.

## Designs that were only counted

| Design | Why not |
|---|---|
| Frames in the lanes for GPS, so that a code's chips are the same in all lanes and four are added by one look-up | It needs a second transposition, and a fall-back where the code slips over 32 ms. It would save about 0.8 ms |
| Folding a quarter's rows before despreading GPS | 260 operations a frame for 290, and one more rounding |
| Folding pairs of frames at eight shared frequencies | It loses 0.06 dB, which is a point of good fixes in `abyss` |
| Sliding once a quarter, on the sums | A sixth row for each pilot costs as much as the slide |
| Scanning in slices of time, so that the fold's frames stay in the second cache | Up to 0.7 ms. Drawn correlations cost the same for each call, however short, so virtual runs would be slower |
| A relay that sleeps until its next datagram | With ten devices among 38 peers, few turns of 4 ms are empty. Half of its time is the kernel's, for each datagram |

## What stands in the way

A tracked frame has about 4,000 vector operations in the filter and 7,000 in the masks, and this machine does one a cycle. That is 4.1 of the 5.1 ms that the lanes now take. Less needs fewer bits, satellites or milliseconds, and each costs signal.

## The sanitizers

The lanes' unrolled loops are still built without sanitizers for the programs. The sanitized `dsp_test` now links a copy whose loops are rolled up, and all of its tests pass on it in 90 s.

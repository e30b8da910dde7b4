# Signal work that need not be done

## The problem

On the metro's lines the signal path took 0.45 of 2a8cfd6a's CPU and the generator 0.46, against aims of 0.25 and 0.35. The kernels had been tuned twice, so we first counted the calls, to find work that changes no outcome.
We found about a tenth. Times are from a Zen 5 whose other threads were busy, with Highway held to AVX2.

## Where the calls go

These are 112 s of `lines.toml` without `red-hall` and `green-deep`, in virtual time, on one seed: 20,100 device-seconds. The times are the counts at the kernels' measured costs.

| State | Seconds | Blocks a second | Scans a second | ms a second | Share |
|---|---|---|---|---|---|
| Tracking | 78% | 1,310 | 50 | 6 | 52% |
| Cold | 4.5% | 1,010 | 13,000 | 53 | 27% |
| Finding the time after that | 1.7% | 1,900, and 660 at every shift | 500 | 25 | 5% |
| In a tunnel, in turns | 13% | 200 | 500 | 3 | 5% |
| After a loss, not in turns | 3% | 1,200 | 5,000 | 32 | 11% |

A good fix costs 41 satellite-seconds of correlation and 1,500 scans. No search goes on beside a pool that tracks, and a tunnel is cheap for as long as its riders take turns.
Four fifths of the cold scans are in rounds that find nothing. Those are mostly of devices under 15 dB-Hz, and each round forgets the last.

## What did not help

| Option | Result | Verdict |
|---|---|---|
| Let crowds sleep. A forced gap on the green line, one seed | 0.2 s costs 2.5 points of good fixes, and 0.4 s costs 14. The median bound goes from 67.5 to 69.4 and 76.7 m | No. The lines have no bound to spare, and the limit is half a point |
| Give up a round's other guesses once one shows the signal | 8% fewer cold scans among 300 devices, and the same waits | 1.5% of the signal path is not worth a rule. It is in e40a4618 |
| That, and the remembered carrier in a device's very first round | 5% and 16% fewer than neither, on two seeds. On the first, that is worse than the row above | Not kept |
| Those, and three passes at the remembered carrier | 6 to 8% more scans than neither, and 2 to 6 points fewer good fixes in the first 14 s | No. A quarter of the devices lie outside that band |
| Fold four vectors at a time, which share their weights | 2% of a scan with AVX2, and 6% worse with AVX-512 | No. A fold reads 82 kB at 75 GB/s |
| Pack the lanes' sums closer with AVX2 | Under 1% | No |

## Each change

The first two columns are of benchmarks, with old and new sharing one core, which makes a ratio good to 2% on a busy machine.

| Change | AVX2 | AVX-512 | Real daemons, ms a device-second |
|---|---|---|---|
| Despreading keeps its sums in registers. GCC had kept rows and addresses on the stack | 0.90 to 0.95 | 0.90 to 1.0 | 3.73 to 3.23 |
| All pull-ins share one pass of the filter, and so do the satellites of a search for the velocity or the carrier | | | 1.82 to 1.49 |
| A pilot's carrier comes off once for all shifts of its code. Rounding loses 0.01 dB, by calculation | 0.61 | 0.60 | 0.37 to 0.19 |
| The best cell of a lattice is found through groups of four clocks, whose highest scores limit their sums. At 3 km, and at 10 | 0.45, 0.3 | 0.7, 0.5 | 0.92 to 0.78, with the next row |
| Scores skip their bends where no cell reaches them | 0.75 | 0.85 | |
| A fold takes 20 frames, not 22 | 0.96 of a scan | 0.98 | 1.32 to 1.23 |
| The daemon makes no copy of a profile before a scan | | | Not seen: the cache misses moved |

A virtual run gave the same outputs as before, on samples too. Where a slow processor cuts a step short, other blocks are now lost.
The groups of clocks [were at first very slow on flat scores](../bugs/search-08-flat-scores.md). The counted cost of a shift was left as it was, and is now about 1.6 times too high.

## Result

A train of 8 and a platform of 14 ran the green line as real daemons. The three builds ran side by side on four cores, under `perf`. The third seed was stopped at 160 s, and in the others no promise broke.

| ms a device-second, three seeds | 2a8cfd6a | Before | Now | Of 2a8cfd6a | Aim | Roofline |
|---|---|---|---|---|---|---|
| `dsp`, the detector and the pilots' search | 19.6, 20.3, 20.1 | 12.3, 12.2, 13.1 | 11.4, 10.9, 11.4 | 0.58, 0.54, 0.57 | 0.45 with AVX2 | 2.4 |
| The generator's thread | 5.0, 5.7, 6.1 | 2.0, 2.4, 2.5 | 2.0, 2.5, 2.5 | 0.40, 0.43, 0.41 | 0.35 | 0.6 |

Good fixes were 35.6 and 41.6% before, and 35.5 and 37.9% now. Real runs of so few devices differ by that much.

## What stands in the way

| Stage | ms | Its floor in this design | What less would take |
|---|---|---|---|
| Despreading | 3.2 | Masks are 700 of a pilot's 900 operations a frame, and run at 2.7 a cycle | GPS with frames in the lanes would save about 0.8 ms, but a block of 21 frames fills groups of 16 badly. A fast product of three shifts would save 3% of the lanes |
| The lanes' filter | 1.5 | 8,000 operations a frame | |
| The lanes' bookkeeping and cells | 0.9 | About a third is misses of the caches | |
| Folds | 1.2 | The second cache's speed | Guesses 250 Hz apart could share four partial folds, for about a fifth of a scan. It needs another deck |
| Transforms and powers | 2.9 | 11,000 operations a guess, and 8,000 a spectrum | Fewer scans: a faint device could add up its rounds |
| The generator | 2.3 | Waveforms are a third, at 670 operations each. Writing 8 MB past the cache is a fifth. Nothing else has over a tenth | |

## The commands

| Command | Small | Large |
|---|---|---|
| `generate` | 0.4 s for 1 s | 1.5 s for 20 s |
| `acquire`, GPS and BeiDou | 2.1 s for 60 ms | 4.5 s for 300 ms, of which 71% is the pilots' transforms |
| `check`, `report` | 0.01 s for one device | 1.9 and 2.4 s for the lines' 180 s |

These are with AVX-512. None was changed. A used device's earlier day still takes about 0.25 s, and a cheaper draw of its noise would change every seed.

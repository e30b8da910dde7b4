# A satellite's two codes on one comb

## Problem

With [sparse combs](sparse-combs.md) the generator's thread took 3.6 ms for each device-second on a metro line, against a roofline of 0.6. Times are from `perf` on 56 real daemons, on a Xeon (Sapphire Rapids) whose other threads were busy.
Adding waveforms waited for 1,200 cache lines of code tables in each burst. Noise was written to a buffer, patched with the signal, and copied to the ring.

## The design

At 15 to 20 dB-Hz a pilot and its data channel each need less than one comb, and each took a whole one. They have the same rays and the same carrier, so they now share their combs, and one byte of a table holds four bits of each.
A satellite takes as many combs as its stronger code needs, so no code's aliases are greater than before. Tables are rounded up or down at random. That keeps every mean, and adds 1% to the aliases, which is counted.

| Part, in ms for each device-second | Before | After | By |
|---|---|---|---|
| Adding waveforms | 1.21 | 0.72 | Under half as many lines, and products of bytes in pairs |
| Placing them | 0.36 | 0.22 | One placing for both codes |
| Noise, rows and the copy | 0.92 | 0.64 | One pass adds the signal and writes past the cache, with one fence for 16 frames |
| Carriers | 0.13 | 0.03 | A carrier is kept while its Doppler shift rounds to the same 2 Hz. The rest is right in the middle of each burst, as an echo's is |
| The channel's model, and the rest | 0.96 | 0.85 | |
| **All** | **3.58** | **2.46** | |

A satellite under about −53 dB-Hz already rounded to nothing, and is now skipped, so a tunnel costs only its noise.
Beside 2a8cfd6a, run at the same time on the same cores, three seeds took 8.7, 8.8 and 9.0 ms then, and 2.8 each now: 0.32, for an aim of 0.35.

## Is it as faithful?

`fidelity_bench` sends eight devices at 17 to 22 dB-Hz through the real correlator for 40 s, three times with other noise. Powers are against the channel's. The sparse mixer has other thermal noise than the other two, so its rows differ by a sampling error of about 0.002.

| Generator | GPS early, prompt, late | Galileo | BeiDou | Noise floors |
|---|---|---|---|---|
| Every sample | 0.724, 0.884, 0.630 | 0.127, 0.317, 0.062 | 0.211, 0.563, 0.116 | 1.000, 1.000, 0.998 |
| General mixer | 0.723, 0.883, 0.630 | 0.127, 0.316, 0.062 | 0.211, 0.563, 0.116 | 1.000, 1.001, 0.999 |
| Sparse mixer | 0.724, 0.885, 0.633 | 0.128, 0.314, 0.060 | 0.212, 0.563, 0.117 | 1.003, 1.004, 1.001 |

The floor is 0.3% high in all three systems, which is 2.6 times its sampling error. We did not trace that. It would make the world a little harder, and not kinder.
Good fixes were not compared over 16 skies: [such runs](../signal/lanes.md#result) resolve only about a point.

## What went wrong, and what was not built

- **Galileo's amplitude read 2.7% off in a test of 120 frames.** Its codes cancel in half of the samples, and one comb has half as many samples as two, so the sampling error had grown to 1.6%. Over 2,400 frames all 27 cases are within 0.6%.
- **Weights were first written one by one and read as a vector,** which stalls. That was a third of the placing.
- **Reading the same stretch of a table through a slot** would keep it in the cache. Its aliases would then repeat, as side lobes 16 dB down where a real code has 24.
- **Drawing one ray at random for each comb** has a quarter of the reads, and up to four times the aliases.
- **Two bits for each code** would add about 30% to the aliases.

## What stands in the way

Writing 8 MB a second to memory takes 0.5 ms on this machine, whatever makes them. Adding waveforms is now 10,000 vector operations a burst, at about one a cycle.

## Drawn correlations

They were 42% of a cold start in virtual time. A scan's noise is now coloured and squared in vectors, with no fused products. A code's side lobes are counted by words, and one tap is no longer read by making all nine.
The outputs of a cold start of five devices are the same to the bit, and it took 0.89 s for 1.23, in one pair of runs. The normal values themselves are the largest part that is left. Any cheaper way to draw them changes every seed.

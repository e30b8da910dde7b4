# Three systems' samples at under twice the cost of one

**Problem.** Forty devices must run in real time on two cores, beside their daemons. GPS alone was 12 codes at 2.048 Msps,
and took 1.9 ms for a device-second. Three systems are some 45 codes, data and pilots, at 4.096 Msps, each with four rays. The old
saving does not carry over: it mixed a 1 ms code once and added it five times, and the new codes last 4 and 10 ms. Drawing every
code on every sample measured 42 ms, so 40 devices would need 1.7 cores for their samples alone. The aim was 6 ms.

**Options that were costed and not built.** Counts are vector operations for 32 samples; 6 ms allows about 300.

| Idea | Why not |
|---|---|
| Share a waveform across a venue's devices | They share only the code table. Delay, Doppler shift and every ray's phase are each device's own, so all the multiplying remains. |
| Reuse a mixed period for 20 ms | A BeiDou period would be used twice, and walking turns an echo by up to 0.4 cycle in that time. |
| Sum at one sample a chip, and filter once | Four rays at fractional delays need about five complex taps: 360 operations before the filter. |
| Let weak satellites take turns, in bursts of 32 to 256 samples | Turns that repeat make images at 1.4 to 16 kHz, inside a Doppler search. Random turns leave a floor only 15 to 20 dB down at the true code phase. Short turns also waste half of each cache line. |

**Choice.** A signal at 20 dB-Hz is 46 dB under the noise in each sample, and only correlations can tell that it is there. So a
weak code is drawn on every 23rd sample, at 23 times its amplitude. The mean of any correlation is unchanged. The price is 22 aliases,
178 kHz apart, which together cover the band evenly. They have 22 times the signal's power, which is still 0.05% of the noise.
A stronger code gets as many of the 23 combs as keep its aliases under 0.1% of the noise, and the thermal noise is lowered by the same
amount. One kernel serves all strengths, and `alias_share = 0` is the plain generator, which `canopy generate` uses.

*The count must be a prime away from the chip rate.* The first plan was 16, which is easy to transpose. Its fourth alias is at
1.024 MHz, 1 kHz from the chip rate. A code is not noise to a copy of itself shifted by its own chip rate, so that alias would have been a
strong false peak 1 kHz from the true one. This was found on paper. The count is now chosen for each rate, so that every alias is 30 kHz from
the chip rate's multiples. A prime also makes each comb one contiguous stretch of a permuted table.

**Races,** in ms for a device-second, with AVX-512 on a Zen machine that was busy with other work.

| Design | 28 satellites | The same at 40 to 45 dB-Hz | 12 of GPS alone | Commit |
|---|---|---|---|---|
| Every sample | 42.5 | | | 76875ff, with `alias_share = 0` |
| 13 combs | 5.8 | 28.7 | 1.52 | 76875ff |
| 19 combs | 5.0 | 29.1 | 1.47 | |
| 23 combs | 4.8 | 29.5 | 1.47 | bcb47f2 |
| 23 combs, transposed in vectors, with prefetching | 3.4 | 27.1 | 0.98 | ba9d3ed |

The benchmark flattered the row of 4.8 ms: in a real-time run of 40 devices the same code took 9 ms. Each comb reads 900 bytes from four
places in 10 MB of tables, too little for the processor's own prefetcher. Putting samples back in order, one at a time, missed the cache on the
shared ring. Those two were 58% of the generator's time, and the last row mends them.

The noise also became cheaper. It was 32 random bits and a cubic for each value. It is now a magnitude from a shuffled table of exact quantiles,
times a fresh random sign. Tables alone were rejected, because a finite table's spectrum has fixed ripples that a jammer detector would find. With
the sign, no two values are correlated.

**Is the world any kinder?** A receiver that knew the combs could gain 13 dB. The combs are drawn from the seed every 5 ms, and a device sees neither.

- Against the plain generator, with the thermal noise taken away, a signal at 22 dB-Hz differs by under 4% of its peak at every Doppler offset within 10 kHz.
- The correlator mode knows nothing of combs, and agrees with them at every tap of every system.
- Whole devices agree too. `station-20` with three systems, over four skies of 60 s, gave these figures on one early build:

| Mode | Good fixes | Error p50 and p95 | Code phase p95 | Median bound |
|---|---|---|---|---|
| Samples | 90.5% | 2.2 and 4.5 m | 12.6 m | 52.2 m |
| Correlator | 90.7% | 2.1 and 4.1 m | 13.0 m | 52.6 m |

**What it costs.** Open sky gains little, and GPS alone in open sky went from 1.9 ms to about 5, since the old reuse of one millisecond is gone. Few
scenarios have many such devices, and one kernel was preferred to two.

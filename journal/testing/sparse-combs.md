# Weak signals on sixteen sparse combs

## Problem

On a metro line the generator took 5.3 ms for each device-second, against a roofline of 0.6. [Weak codes already lay on few combs](weak-signals-on-combs.md),
but a code got at least one sample in 23, however weak it was. All samples were held in 16 bits, quantised and transposed, though most held only noise.

| Share of the old generator | |
|---|---|
| Adding waveforms | 41% |
| Noise, quantising, transposing and copying | 30% |
| Placing each code for each burst | 14% |
| Carriers and gains for each slot | 5% |
| The channel's model | 5% |

## The design

The combs are now every 89th sample, so a code at 17 dB-Hz takes one or two samples in 89 where it took four. The limit on each code's aliases is the same 0.1% of the noise.
All codes lie on 16 neighbouring combs, which start at a random sample in each burst. Thermal noise goes straight into bytes, and only those 16 are added up and transposed.

The general mixer stays for a slot with a jammer or a signal over 30 dB-Hz, and for a rate that has no good stride, such as 2.6 Msps.
It also stays where a device may search 10 kHz from a signal, as an alias at 10.5 kHz from the chip rate leaves a weak image there. Both mixers draw the same `Sources`.

Times are from a Xeon (Sapphire Rapids) whose other threads were busy. Old and new ran alternately.

| Step | Benchmark, 28 satellites | Signal thread of a real run |
|---|---|---|
| Before | 7.0 ms | 8.7 ms |
| Codes are placed once a slot, in fixed point | 6.5 | |
| Sparse combs, and noise in bytes | 3.0 | |
| One gain for all codes, held in tables of the carriers: 29 operations for 42 | 2.7 to 3.0 | 5.0 |
| Frames are made in the cache, and written to the ring past it | | 4.2 |
| With AVX2: before, and now | 10.4 and 3.4 | |

## Is it as faithful?

Eight devices at 17 to 22 dB-Hz ran through the real correlator for 60 s, three times with other noise. The prompt's power is against that of the channel.
Each mean has a sampling error of 0.001.

| Generator | GPS | Galileo | BeiDou | Noise floor |
|---|---|---|---|---|
| Every sample | 0.893 | 0.315 | 0.560 | 1.000 |
| General mixer | 0.893 | 0.315 | 0.560 | 1.001 |
| Sparse mixer | 0.891 | 0.316 | 0.561 | 1.001 |

The early and late taps agree as well. `tools/judge_generator.py` passes for GPS and Galileo, which checks the shared placing of codes but not the sparse combs, as `canopy generate` draws every sample.
Whole runs are in [the lanes' entry](../signal/lanes.md#result).

## What went wrong, and what did not help

- **A stride of 83** is 13 kHz from the chip rate, but only 9.3 kHz from its third multiple. 89 keeps 10.5 kHz from all.
- **Neighbouring combs for one code** crowd its aliases into its own band, where they do more harm than the white noise that they replace. They now lie four samples apart.
- **The test for images found one at 8.4 kHz,** which moved to 5.1 kHz with the stride. Both were the alias at the combs' own spacing, folded in by the test's square window.
- **A third fewer operations in the inner loop gained under a tenth.** It waits for the tables of the codes: a burst reads over 1,200 lines from all over 10 MB.
  Fetching into the second cache, fetching while codes are placed, and huge pages each changed nothing that could be measured.
- **One channel model for a venue was not built.** Paths, fading and data bits together are a tenth of what is left.

That loop is 38% of the time, and placing the codes 14%. Tables of four bits would halve its reads.

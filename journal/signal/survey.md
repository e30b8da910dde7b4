# Measuring a venue's signal

## The problem

`plan` needs a venue's C/N0, and nothing gave it. A lone daemon says `nothing_found` alike at 0 and at 15 dB-Hz, and `acquire` blamed the format.

## The design

At 10 dB-Hz a block of 20 ms has a fifth of its noise's power, so one satellite needs a minute to be read within half a decibel. The oscillator wanders by hundreds of hertz in that time, and the code by kilometres.

1. **One search for all satellites.** With the place known, eight GPS satellites share a clock, a carrier and a bit edge. Profiles of 0.2 s are scanned at every 40 Hz and three edges, and are then only shifted: for a lattice of places and times, and for the code's drift under a tuner's offset.
   It takes 2 s of signal, then 6, then 18.
2. **The 16 best cells are followed** through fresh seconds, which confirm or drop each. With only the best cell, one of two recordings at 10 dB-Hz was missed. A ramp of 3 Hz a second costs most in the longest search.
3. **One Kalman filter** of place, time, clock, carrier, tuner and ramp takes every satellite's discriminators, weighted by its power. A backward pass places the first seconds, and all is done three times.
4. **Pilots only ride along,** because their side peaks could capture the filter. Their millisecond is searched afterwards, and each peak is read within 30 m of its place. A wider reach would lift the noise.

The device's own searches were not used. They are built to stop at a lock and to fit a second's CPU, and a lone one finds nothing at 15 dB-Hz.

**The line for `plan`** first took the spread of the stated levels. A tester showed that less signal then gave a better floor, since limits were left out, and that a standing radio's fades were counted twice.
Limits now count, 4.5 dB of spread is put down to fading, and the range keeps the mean power. The same tester got a false "under 12 dB-Hz" from a recording that began with a gap, so the search now begins at the first samples and counts only those.

## Results

Generated recordings of 120 s at 2.048 Msps, without echoes, at the default limits. The errors include what is left of the world's 2 dB of shadowing, about 0.6 dB.

| Signal | Recordings | GPS: worst error | Pilots | Time on four threads | CPU |
|---|---|---|---|---|---|
| 30 dB-Hz | 1 | 1.0 dB | Within 1.9 dB | 5 s | 6 s |
| 10 dB-Hz, and 8.5 for BeiDou | 3 | 1.3 dB | 34 of 41 levels within 1.5 dB, and four limits | 19 to 22 s | 44 s |

A pilot carries under half of its satellite's power, so at 10 dB-Hz its reading has a deviation of 0.8 dB from noise alone. Two of the seven misses were 3.5 and 4.7 dB high, and were no noise. In the one that was traced,
a pilot whose carrier lay within 100 Hz of zero read 0.1 of the floor at any code phase. That was a fault of the correlator, which the survey was the first to integrate for long enough to show.

The real recordings have no ephemeris or last 12 ms, so only the meter has met real signal. It agrees with `acquire` within 1.5 dB on three satellites, and also once noise has taken them to 17 dB-Hz.

# Slices of Galileo's and BeiDou's pilots

## The problem

A GPS slice is 9 taps a quarter of a chip apart, in 7 bytes. Eighteen more of those would make a grid of 230 bytes and
cost a third of the peers. They would also be wrong: a BOC(1,1) peak falls to nothing in 95 m, and its power has twice the
bandwidth of its amplitude, so taps 73 m apart cannot be shifted by interpolation.

## What a slice holds

Five taps 0.2 chip apart, as first planned, but at 4 bits and not 3. With the step, the level and the Doppler
that is 4 bytes. Three bits would save 18 bytes of a 330-byte datagram, which is 0.2 dB of peers, and by the same arithmetic cost
about 0.3 dB at 17 dB-Hz and a 2.6 m dead zone in open sky. That was a calculation and not a race.

GPS keeps its wide slices and its 2.048 MHz band in every grid. It then holds under a fifth of the information, but it reads a peak
190 m off centre where a pilot reaches 94 m, and it has no side peaks.

## Reading between five taps

We expected the interpolator of GPS's slices to carry over. A model of the 4.096 MHz band showed that it does not:

| True offset, m | 5 | 15 | 29 | 45 | 75 |
|---|---|---|---|---|---|
| Read with the best linear estimate | 4.2 | 13.2 | 28.8 | 46.9 | 72.3 |
| The same, scaled to equal noise everywhere | 5.0 | 15.0 | 29.0 | 45.0 | 75.0 |

The first row is a pull of a sixth towards the reference, which would smooth the position from one epoch to the next. The second
is the matched filter, and is exact for one slice. But a sum needs a common axis, and the scaling has a period of two of that axis's taps.
Resampling therefore leaves up to 2.5 m, 1.1 m RMS, that changes sign with the shift. Nine other kernels for that second step
(wider peaks, windowed sincs) gave 1.06 to 1.18 m RMS, so it is aliasing and not a poor kernel. Twice the taps in an image would remove it at twice
the cost of every sum. It is small beside one device's echoes and averages over peers, so it stays, as a stated limit.

The gaps between the taps lose 0.9 dB when the peak is on the middle one. A pilot is still 5.2 times as sharp as GPS, or 4.2 in the narrow band.

## How long to integrate

The first plan said 100 ms. That needs the frequency to 3 Hz, which a cheap oscillator, a walker or a new lock does not give, and a
stander in a basement could use more. So nothing is fixed. Each device weighs the products of its blocks at up to 12 lags by the mean over 32
frequencies and 4 kinds of fading, judged on its *other* pilots. A fit to all pilots would lift the middle tap of each, and make peaks out of noise.

The first version took the likelihood from the old data-bit code, which treats a signal as filling a fixed number of dimensions evenly.
A test with a pure tone read 0.43 for a power of 0.30. We first blamed the assumed wander and halved it, and the result did not change in
any digit: the model for standing was never chosen, since that approximation favoured the walker's by 2 in log-likelihood for each satellite.
Whittle's likelihood fixed it, and its Wiener weights also shorten the sum in strong signal, which had been a separate taper.

That halving stayed in, and was a second mistake. In `abyss` the pilots' slices had 4.1 looks for each block, where a stander should have 8 or
more, and standers were choosing the walker's model 83% of the time: half a hertz is narrower than a TCXO's flicker. The grid also carried the
least looks of any pilot, which gave away a further 15%.

| Spread assumed for a stander, Hz | 0.5 | 0.8 | 1.1 | 1.5 |
|---|---|---|---|---|
| Mean looks for each block, standers in `abyss` | 4.7 | 7.6 | 7.8 | 5.9 |
| The same in `station` | 5.7 | 10.1 | 9.4 | 7.4 |

It is now 1 Hz, which is the world model's Allan deviation with a little for the ramp, and a grid carries the mean. `abyss` went from 26% to 38% good
(three skies, correlator signal).

## Side peaks

We assumed, as the first plan did, that a search over all satellites never takes a side peak, and left each one to count as a wrong satellite.
The independent hunt broke that. With two reflections among eight GPS satellites, a first lock can be 300 m off in height. From there a third
of the pilots are read on a side peak, and with the others they agree well enough to pass: 16 violations in 150 skies of that scenario.

The evidence was there and unused. In such an epoch five or more clear peaks lie at the ends of their images or outside the fit, which the hypothesis
"at most two are wrong" cannot explain. So when there are more than that, every pilot's variance is that of being on any of its three peaks, and the bound
rests on GPS. A refusal would have done too, but heavy echoes put one device's peaks at the ends of its images as well. Afterwards there was no violation in
300 skies, `concrete` lost 0.15 points, and four other scenarios lost under 0.2.

That fixed the case and not the kind. At 17 to 22 dB-Hz the peaks at the images' ends are not clear, and in the narrow band a side peak does not show
there at all: 47 violations in 400 skies of those variants. So the lock must now be shown and not merely left uncontradicted. Under a false one the
peaks lie anywhere across their images, which gives a likelihood ratio from the residuals alone.

| Evidence, and the log odds asked | Violations in the 400 skies | Lone devices at 35 to 40 dB-Hz, good |
|---|---|---|
| None | 47 | 98.3% |
| Pilots, 8 | 0 | 96.9% |
| Pilots, 12.4 | 0 | 89.3% |
| Pilots and GPS, 13.8 | 0 | 98.2% |

The last is what ships. It costs `concrete` 0.7 points and `five-riders` nothing (three skies of 45 s, correlator signal).

# Ordinary fixes with Galileo alone or BeiDou alone

## Problem

[Neither system gave usable fixes alone](../bugs/known-21-one-pilot-system-alone.md), however strong the signal. The runs below have two lone devices at 40 to 45 dB-Hz under each sky,
on correlator signal and with `--audit`. "Defaults" are the daemon's: 3 km, 0.2 s, 2 ppm, and a tuner within 1,200 Hz.

| Seconds with a fix, and with a bound of 250 m, skies 1 to 16 | Galileo | BeiDou | Both |
|---|---|---|---|
| Before, with narrow assistance | 17%, 6% | 98%, 21% | 100%, 98% |
| Main peaks and page sync, with narrow assistance | 100%, 92% | 98%, 87% | |
| Before, at the defaults | 2%, 0% | 34%, 0% | 36%, 25% |
| Those two, and the tuner's offset from the scans' centroids | 70%, 61% | 89%, 78% | 86%, 84% |
| With the pull-in on main peaks (kept) | 100%, 91% | 98%, 87% | 100%, 99% |
| The same under skies 17 to 32 | 93%, 73% | 99%, 82% | 100%, 94% |

GPS alone has 89% under the first skies and 99.5% under the others. What is left is geometry: with no doubt of side peaks at all, Galileo gains two points and BeiDou none. The default sky
has six usable Galileo satellites, so the two old tests remain expected failures. Twelve devices that pool have 99.9% and 100% under skies 1 to 16.

A real `canopyd` at its defaults, on samples of one sky, first fixed after 10, 8 and 9 s. Its median errors were 3.4, 2.0 and 1.7 m, and its bounds 152, 104 and 57 m.

## Side peaks

The shape within five taps cannot tell them apart, but fifteen taps can. Every fifth block is also correlated one chip to each side. In a model of the envelope's echoes, in the narrow band:

| The most amplitude allowed before and after the peak | Main peaks pass | A slice anywhere within 300 m passes with a peak 110 m off |
|---|---|---|
| 0.85, 0.85 | 93.8% | 0.26% |
| 0.75, 0.75 | 88.7% | 0.10% |
| 0.7, 0.9 (kept) | 93.5% | 0.06% |

Echoes come late, so nearly every false pass was a late peak. One is a wrong satellite, which the bound covers, and two have the odds that the residuals must reach. One beside a reflection is
covered only by the variance of the echoes. The mark is a bit for each slice, and most senders must agree on the same peak.

A grid whose slices are mostly outshone is dropped. Steps of the clock onto the side peaks showed no gain from that, and a loss of 2 s, so we removed it ("Remove the dropping of a grid whose pilots are outshone,
which gained nothing"). That was wrong. Under sky 23 a device with both systems then kept a quarter of its power and bounds of 1 km for half a minute, so it is back.

## Galileo's second

Its pilot repeats every 100 ms. The motion of seven satellites cannot choose beside a reflection, and the assistance may be wrong by any amount. So no receiver could name the epoch in a world whose data symbols are all random.
Real satellites start each second with ten fixed symbols, and the generator now sends those. The other 240 stay random. In the real recording of 2 December 2021, the data channel times those symbols is -1.02 times the pilot
at the start of the second, and -0.41 times it 100 ms later.

At a page's start the two channels hold the same signal, so their difference is noise whatever the fading. A period is taken once the other nine are refuted. A match alone would not do, since real satellites may send
the same symbols. A known time is checked in every second. Without that, a hidden step of 100 ms named 15 wrong epochs.

## The tuner

The search of pilots had never allowed for a tuner's offset, at which the code runs by up to 228 m/s. Two pull-ins a second apart measure the run. The scans' centroids were up to 80 m off, which left 50 m/s and
lost the lock every few seconds, so the pull-in ends with a fit to the fifteen taps. The searches for a follower's carrier and for a sudden velocity had used GPS only, and now use the sky's first system.
With both changes, twelve pooling devices with Galileo at the defaults went from 40% to 100% under four skies.

## What the hunt found

`canopy hunt --systems pilots` ran 99 scenarios with 78,672 fixes, no violation and no false claim. Four seeds had [wrong velocities](../bugs/pilots-01-doppler-wraps-without-gps.md). One of those, a deaf rider
that states its crowd's velocity, happens with GPS too.
After the fix, 75 new scenarios with 43,828 fixes broke no promise. The largest error was 0.40 of its bound.

# Each grid carries its own reference, and weights come from earlier epochs

## Problem

A peer's slice is 9 taps around where *it* expected the peak. To sum it, a device must know where that was. The choices
were a frame that the cluster agrees on, or a frame for each grid.

An agreed frame needs a leader or a consensus, and breaks where clusters overlap or split. It was not built. Each grid
carries its sender's reference in 28 bytes: oscillator reading at a named GPS instant, clock rate, place and velocity. The
sender rounds the reference to the wire's precision *before* it correlates, so the receiver rebuilds the replica exactly.
A wrong reference then only moves the peak within the slice. It cannot move the answer.

This paid in ways that we had not planned. A newcomer reads where to look out of any peer's grid, and fixes from peers'
grids before it has one of its own (first fix about 1 s). A replay needs only the logged bytes and the shifts.

## Interpolating power

Power has twice the bandwidth of the complex correlation, so taps are half a sample apart (73 m). The kernel is the
peak's own shape, which is also how noise power is correlated between taps, so one set of weights is both interpolator
and matched filter. A bad interpolator pulls towards the centre and looks good while the centre is the truth. The test
therefore puts the peak up to 120 m off centre, and holds the error under 0.5 m.

## Weights

Three rules for a slice's weight, on the correlator signal, seeds 1 to 3, noncoherent. Each was a one-line change in
`Levels::apply` at 63b2139.

| Weight from | `station` good-fix, % | bound p50, m | `deep` error p50, m | bound p50, m |
|---|---|---|---|---|
| Earlier epochs, shrunk to the device's median | 99.94, 99.97, 99.97 | 37.0, 37.4, 37.3 | 4.7, 4.7, 4.4 | 52.5, 53.4, 51.9 |
| The device's median for all satellites | 99.83, 99.77, 99.92 | 37.9, 38.9, 38.6 | 4.8, 5.2, 4.7 | 55.1, 56.2, 54.2 |
| This epoch's own peak | 99.92, 99.94, 100.00 | 37.0, 37.4, 37.3 | 5.0, 5.0, 4.3 | 52.1, 52.7, 51.3 |

We expected this epoch's peak to do clearly worse, since noise then chooses the weights. It hardly does at these levels.
But it states a slightly smaller bound for a slightly larger error, which is the wrong way to be wrong. Earlier epochs stay.

## The window

Grids take up to 300 ms and are fused at 1.18 s, so the window ends at 0.86 s. That costs 0.4 dB, the largest loss left.
With a sync of 300 ms on every device, the first version (window at least 0.70 s, last send at 0.95 s) fell to solo: 66% good
over a run with 20 s of it. A window down to 0.6 s and a last send at 1.05 s give 98%.

A fixed end also suits only one kind of link. A device cannot see how late its own grids are, but it sees its peers', and
links are alike both ways. It now ends its window 40 ms earlier while over 15% come late, and relaxes under 3%. Good-fix
rate of 40 devices, one seed, with the end fixed and with it adapting:

| Delay, ms | 15 to 20 dB-Hz | 10 to 15 dB-Hz |
|---|---|---|
| 50 to 300 | 99.9, 99.9 | 97.4, 97.4 |
| 100 to 450 | 99.9, 99.9 | 55, 80 |
| 200 to 600 | 93, 99.9 | 0, 29 |
| 400 to 900 | 0, 82 | 0, 0 (but 98% available, from none) |

Solo first had the same 0.86 s and gave no fix past a bound of 400 m. Its median error was 19 m and its 95th percentile
infinite, which flattered every comparison with it. With 0.98 s and bounds to 1 km it has 16 m and 51 m.

# Following the riders of a gentle vehicle

All figures are from correlator outputs in virtual time, on one seed each.

## The problem

`platform-and-train` lost a tenth of its good fixes to the hypothesis `ride`, and I took that for the price of a wide reach. One rider's epochs showed otherwise. Its
reference kept a velocity of zero for six seconds while the train reached 6 m/s, because only two things corrected it: the pool's Doppler, which follows the majority, and the
layout's drift, which comes late. The rider lost its pilots after two seconds. Its window then dated nothing, and the ranges' reach of 90 to 130 m took over.

Three mixed halls, in which a vehicle carries 40% of the devices at 1 m/s² up to 14 m/s, were worse. With ranging to 80 m (hall A), the layout never caught up with some riders.
Their drift stayed at zero, and their errors reached 160 m under bounds of 500 m.

## The choice

| Step | `platform-and-train` | Hall A | Hall B | Hall C | Hall A's error at 99% |
|---|---|---|---|---|---|
| Before | 85.0% | 57.8% | 67.1% | 80.7% | |
| The reference follows the own carriers (d817d85) | 92.1% | 77.4% | 74.8% | 85.0% | |
| That, after other changes had widened the sky positions' errors | 88.5% | 77.6% | 68.6% | 67.5% | 126 m |
| The layout takes drifts from the grids' velocities (8700058) | 89.2% | 88.8% | 75.9% | 72.8% | 8 m |
| Sky ties use a position's usual noise (2ada4c9) | | | | 87.8% | |

Neither step touches a bound. The first says where to look, and the second where the fit starts. I considered adding the measured velocity to the device's own dead reckoning,
so that peers would see a rider as a fast walker with no free drift at all. That would narrow the bound too, but the geometry would then rest on the own signal, which it exists to
check. It was not built.

## Abrupt starts

The first tracker made an abrupt start at 12 m/s worse than none. The satellites across the way stayed in their cells, and the others' phases were noise, so the fit confirmed the old
velocity. It then overrode the layout's right one for the whole ride. The carriers now count only if they are there in each of four directions.

| Variant | A third of 30 devices starts at 12 m/s, and stops | All 12 start at 15 m/s, and stop (5 seeds) |
|---|---|---|
| No tracker | 84.0% | 79.8% |
| The first tracker | 82.1% | |
| Carriers in every direction | 84.5% | 81.5% |
| That, a search of the blocks' quarters, and the pool's velocity from most grids (chosen) | 90.6% | 88.8% |

`overlaps/train-stop`, in which a train arrives and leaves again, went from 80% to 96%. `overlaps/shuttle-pier` was written after all of this work, and went from 97.6% to 99.1%.

## Tried, with no gain

A calm venue at 13 to 18 dB-Hz lost 2.8% of its fixes, in single epochs in which a walker's window did not date a ride.

| Option | Good fixes |
|---|---|
| As it was | 97.2% |
| Aim at the sensor's newest velocity, and not at the last window's | 97.3% |
| That, and range in a burst for 20 s after such an epoch | 97.4% |
| Let the ranges limit the older ride (b67a1fb, chosen) | 98.3% |

I had blamed walkers who turn. But the satellites' ratios showed windows that limited a new ride to 24 to 40 m, and only just missed the higher limit for an older one. The
device then allowed for a start at any instant, which is far more than an older ride can do unseen.

## The 50 m that the ranges once gave

Among 30 devices that range evenly, the median reach by the ranges alone is 65 m. It was under 50 m when two fellow riders could vouch for each other. Without any allowance for a
forged report or a blocked path, which would be unsound, it is still 56 m. The newest ranges across the worst division are simply half a second old. Only a burst makes them
younger, and a device ranges in a burst where its own window is weak.

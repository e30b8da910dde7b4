# Timing each command on a small and a large input

`bench/cli/interfaces.py` ran once on four cores of a busy machine. Times are CPU seconds.

| Command | Small | Large | The large input |
|---|---|---|---|
| `keys certify`, `revoke`, `roll` | 0.01 each | 4.7, 1.8, 4.7 | 100,000 keys, against 10 |
| `solve` | 0.21 | 3.9 | 100 snapshots, against 1 |
| `pool` | 6.7 | 36 | 420 device-seconds, against 70 |
| `check` | 0.05 | 0.82 | 21,000 device-seconds, against 700 |
| `report` | 0.05 | 1.0 | The same |
| `export nmea`, `rinex`, `geojson` | 0.01, 0.01, 0.02 | 0.01, 0.01, 0.32 | The same. The first two read one device |

Nothing grows faster than its input. `plan` was timed apart, at 38 ms for each device-second. It is the simulation, and gives each sky one core. `pool` spends most of its time in the kernels of the device's cold search, so it has no gap of its own.

## The worst gap: `solve`

To confirm a pilot, it measured the satellite at each millisecond of its code: ten times for BeiDou. But the time's error is the same for all satellites. It now starts at the millisecond that was last right, and stops at a clear peak.
A fifth of its time also went into turning pieces, with a sine for each.

| 40 snapshots of three systems, three alternating runs | CPU seconds |
|---|---|
| `b367a66` | 1.80, 1.82, 1.41 |
| Before | 2.18, 1.86, 1.47 |
| The last millisecond first | 1.51, 1.32, 1.14 |
| With a recurrence in place of the sines | 1.19, 0.98, 1.10 |

The fixes are the same to a millimetre, and so are their bounds. No function now has more than 13% of the time.

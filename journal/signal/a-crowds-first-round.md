# A crowd's first round

All figures are from correlator signal, on skies used in development. Waits are the median and the 90th percentile.

## The problem

`life/station` waited 8 and 9 s from cold, against a target of 7 and 10. We printed each device's state and each round's plan in each epoch.

| Epoch, under a usual sky | What happens |
|---|---|
| 0 | No beacon has been heard, so each device plans as if alone. It tries 81 of 498 guesses with 6 blocks, which find about 21 dB-Hz. The crowd has 15 to 20 |
| 1 | With 10 to 30 neighbours listed, the rounds go deep, and two to four devices have a hit |
| 2 | Their pull-ins confirm it, and measure the tuner |
| 3 | Their first grids give everyone a place and a clock |
| 4 | The followers search their own carriers |
| 5 | They read the time |
| 6, 7 | Most fixes are good |

So forty devices spent their first second on a pass that could find nothing.

## Options

Each row is of the first 14 s under skies 1 to 8, and has that change alone. The CPU includes the world's.

| Option | Waits | Worst sky | Any-age rate | CPU of a run, s |
|---|---|---|---|---|
| Before | 8, 8 | 10, 10 | 47.7% | 14 |
| A follower that has just found its carrier searches the pilots, and does not wait for its peers' time | 8, 8 | 10, 11 | 47.7% | 14 |
| 2.5 times the work in the first three rounds | 7, 7 | 7, 8 | 56.3% | 18 |
| That in the first two | 7, 7.5 | 8, 8 | 55.8% | 17 |
| That in those of the first three that have neighbours | 7, 7 | 7, 8 | 55.5% | 16 |
| The same work, with 14 blocks in the first round (chosen) | 7, 7 | 8, 9 | 56.0% | 12 |

We had expected most from the first option, since some traces show followers waiting an epoch for the time. More work is a second better under the worst sky, but it falls in the seconds in which a machine of many devices is [shortest of CPU](../system/bounded-epoch.md).

The deeper round is used only in a process's first second, and only where beacons make the list. A device with a list knows its crowd from the start.

**On 16 other skies the gain was half as large.** The waits went from 8, 9 to 7.5, 8, the worst sky's from 10, 10 to 9, 9, and the any-age rate of the first 30 s from 75.0 to 76.9%. The eight skies that chose the option had flattered it, and the target of 7 s is still missed.

## What it costs

A device that turns out to be alone has tried about half as many guesses in its first round. These are the mean seconds to the first fix of 48 lone devices with multicast.

| C/N0 | Before | After |
|---|---|---|
| 20 to 25 dB-Hz | 4.96 | 5.25 |
| 25 to 32 dB-Hz | 4.27 | 4.33 |

## A faint crowd

`life/weak-start` waits 10 to 27 s, by its sky. In six slow runs that we traced, one device had a find after 3 to 8 s, and all the others followed it within two epochs.
It then took 7 s or more, and in one run over 17, until half of them had found their own carriers there. In that run almost no carrier showed for 16 s, so the faint find was probably off in its place or its bit edge. We did not hold it against the truth.

| First 24 s, skies 1 to 8 | Waits | Worst sky | Any-age rate | CPU of a run, s |
|---|---|---|---|---|
| As it is | 17, 17 | 22, 23 | 37.4% | 42 |
| 2.5 times the work in the fourth to the eighth round | 13.5, 14 | 23, 24 | 43.3% | 46 |
| A carrier counts as found at 3.8 deviations, and not 4.4 | 14, 15.5 | 22, 24 | 41.4% | 41 |
| A follower searches from cold in every second round, and not in one of four | 16, 16.5 | 22, 23 | 38.6% | 42 |

None is kept. Any change draws a slow sky's find anew, which moved single skies by up to 6 s, and by up to 5 s for the worse, so eight skies cannot tell these rows apart. On 16 other skies the code as it is has 12, 13.

# Confirming a pool that beacons list

## The problem

With `--multicast` and no list, all whom a device hears may be a crowd's wrong fifth. A faint device [followed them before its own search had locked](../bugs/beacons-list-only-a-crowd-of-liars.md#what-had-no-twin), and then searched no more.
Asking for an own lock mended that, and took `abyss` by beacons from 55% good fixes to 8%.

## The design

A lock is far more than is needed. The pool's place is one hypothesis, so the own power can be summed beside the pool's peaks, over all satellites and over epochs.
The invariant is that such a pool narrows `bound_h_m` only as far as that sum has confirmed it. `PoolCheck` replaces `Dissent`, which could only object, and only with an own position.

| Part | Why |
|---|---|
| A map over 300 m and a free clock, not the power at one point | GPS keeps two thirds of its power at a place 100 m off |
| The half of the satellites most along each heading must stand 4.5 deviations out | Those across a long move keep their peaks |
| Four memories, which keep 0, 0.75, 0.95 and 0.995 in an epoch | The short ones show a change and the long ones a faint signal. Any one may contradict the pool |
| A confirmation lasts until the pool steps or misses an epoch, or the own signal goes | At first it outlasted the signal and gaps of 10 s, which [broke bounds](../bugs/a-confirmation-outlived-its-evidence.md). The figures below are of that first form |

The confirmed region is at about three deviations. At the fix's risk it would be the own grid's level, whose median is 220 m at 15 to 20 dB-Hz. So a move just over the bound can pass, in the few epochs of a thousand in which the own signal looks as if there were none.
The sums cross epochs, but no position is read from them, and they never take a bound under that of the epoch's own pool.

## What it gives and costs

Among eleven liars who are 200 or 1,000 m off, at 7, 12 and 17 dB-Hz on seeds 402 and 403, twelve runs of 30 s had 139 wrong fixes. They have none.
Nor have 129 random unheard crowds from seed 8102000, with 4,863 fixes of the misled device. Those have 0 to 30 dB-Hz, liars, ramps of liars and repeaters at 40 m to 9 km, and mostly a daemon's limits. Up to two more faults come with each.
Their audits still find false claims about the number of wrong peers, as they did before. That is a known issue.

These are good fixes and then the any-age rate, by correlator outputs. The last column has an hour's other commits too.

| Scenario | Skies | Before | With the check (750abfbd's first form) | At the end |
|---|---|---|---|---|
| `abyss` by beacons, 70 s | 301 to 305 | 50.7, 33.9% | 50.9, 33.9% | 50.9, 33.9% |
| `life/station`, 60 s | 301 to 305 | 76.1, 86.2% | 76.4, 86.5% | 75.8, 86.2% |
| `life/weak-start`, 60 s | 301 to 305 | 98.3, 74.7% | 98.3, 74.5% | 98.0, 74.4% |
| `station-20` by beacons with GPS alone, 50 s | 301 to 305 | 11.9, 6.6% | 12.0, 6.7% | |
| `life/mall`, 60 s | 311, 312 | 86.5, 80.1% | | 86.8, 80.3% |
| `life/commute`, 130 s | 311, 312 | 70.6, 79.1% | | 70.3, 78.8% |

The median waits moved by 0.1 s at most. The station's median bound rose from 40.7 to 42.3 m, and the commute's first venue fell from 57.7 to 54.4%. A profile of the station gives the check 0.17 ms for each device-second.

The cost falls on a faint device among strong ones, which had a narrow bound after 4 or 5 s. This is the second of its first bound under 300 m, on seeds from 451:

| Own dB-Hz | 9 | 7 | 6 | 5 | 3 | 1 | None |
|---|---|---|---|---|---|---|---|
| Exact tuner | | 7 to 11 | | 11 to 17 | 23 to 50 | 42, and twice over 70 | Never |
| The daemon's defaults | 7 to 14 | 11 | 8 to 30, once 55 | 20, 27 | | | Never |

At first two seeds of 13 never confirmed with a cheap tuner. In one the search for the carrier had ended for good after twenty windows, and it now begins again after 30 s while the bound waits. That costs a deaf device a search in two epochs of five.
The same was guessed of the other, wrongly. There the search had never begun, because whether ranging gives clocks was read only in epochs without a solution.

## Rejected: a device whose search ends empty counts as deaf

A deaf receiver among liars has a sound twin, so 750abfbd and the commit before 683d45c2 let it keep a narrow bound. At the peers' time it summed a minute of scans over the assistance's whole region, and believed the pool if that found nothing.
The search found 5 dB-Hz under 14 skies of 15, and needed 7 under the other. A deaf device waited 70 s, or six minutes with a tuner of unknown offset. 683d45c2 removed it, because no search shows that there is no signal:

| Case | Result |
|---|---|
| The signal comes after the search | Wrong until it is found: up to 25 s at 17 dB-Hz with a cheap tuner, by the sweep's length |
| The reference's carrier has wandered while no signal showed | Wrong at 10 and 13 dB-Hz, in 2 of 99 random runs. This was mended |
| All ride, and the peers are under a repeater, so their velocity is not the device's | Wrong at 10 and 14 dB-Hz, and right at 18. A minute's sum cannot try every velocity |

So a receiver without a signal states 10 km when beacons list its neighbours. Its sound bound and its bound with a list are as before, and anchors still narrow it to their own level.

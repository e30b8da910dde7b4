# Beacons list only a crowd of liars

The two fixes below were not enough. [Confirming the pool](../position/confirming-a-pool.md) has replaced them.

**Seen:** with `--multicast`, a device at 17 dB-Hz had only ever heard eleven neighbours under a liar, who were a fifth of its crowd. They moved it by 60 m, and it stated 36 to 57 m. Its anchors' region held both places.

**Cause:** the own signal counted against the pool only if the fix lay outside the own grid's *protection level*, which is 130 m or more at that strength. Its *deviation* is about 8 m. So the device overlooked seven deviations in every second.

**Fix:** `integrity::Dissent` divides the step from the pool's position to the own grid's by its expected error. If beacons list the neighbours, and that passes 3.3 in one epoch or 4 in a running sum of about seven, the bound also covers the
own grid's region. Where that has none, it covers the assistance's. Anchors then narrow it as usual. An epoch without an own position keeps the sum, because liars 200 m off steer a device off its own signal.

The thresholds come from four sound crowds of twenty, with 3,700 comparisons. The ratio's 99th percentile was 2.8 to 3.4 in all: at 15 to 20 dB-Hz, at 9 to 14, in harsh echoes, and with GPS alone.

Wrong fixes in 30 s among eleven liars, without anchors, under one sky:

| Own signal | 100 m | 200 m | 1,000 m |
|---|---|---|---|
| 17 dB-Hz | 21, now 0 | 9, now 0 | 22, now 6 |
| 12 dB-Hz | 10, now 0 | 23, now 3 | |
| 10 dB-Hz | now 3 | now 17 | |

At 22 and 33 dB-Hz none is wrong at 300, 450 or 1,000 m. At 17 dB-Hz, 300 and 450 m leave one, in the first five seconds.

**Cost,** in good fixes with beacons. `life/station`, cut to 60 s under three skies, went from 75.2 to 75.4%, and with eight anchors from 74.6 to 74.5%. Those pairs also differ by an hour's other commits.
The four crowds above went from 99.5, 63.5, 66.3 and 32.4% to 99.5, 63.2, 64.3 and 32.1%, under one sky. A device that is itself spoofed among sound peers cannot tell its case from this one, and widens its bound too. That was not measured.

**What remains** is a device whose correlators show no signal of its own: it is too faint, or the liars lead it so far off that it has not found it. The first has a sound twin.
The second has that twin's correlator outputs but not its samples. To mend it, every device that uses beacons would state 10 km until a whole search had ended, which for a deaf one is never.

| Rejected | Why |
|---|---|
| A twin in which the device itself is spoofed among sound peers | A twin may have no liar |
| Always covering the own grid's region, or the anchors' | The first has a median of 220 m at 15 to 20 dB-Hz. The second [costs a third of a station's good fixes](../position/anchors.md#when-the-other-bound-is-not-believed) |

## A lock that was found, and forgotten

The search for a twin of the faint device found a part that needs none. At 17 dB-Hz and 1,000 m, device 1 of the open scenario gave 20 wrong fixes in 30 s.

**Cause:** it had proved a lock at its true place. After one weak epoch it followed the liars, and at their reference its grid held no position to compare. The running sum needs several comparisons, and got none.
Where it did rise, solutions of three or four satellites wore it down again. Those lie across the liars' move, stay in view at the false place, and have deviations of 50 to 800 m.

**Fix:** the monitor keeps the last proven lock, whose region grows by 100 m a second. A pool outside it fills the running sum at once. Once that is full, only comparisons that prove a lock may lower it.
The tests are `BeaconsListOnlyLiars.ALockThatIsLeft…` and two of `Dissent`.

Wrong fixes of device 1 among eleven liars, in nine runs of 30 s: 300, 1,000 and 3,000 m on seeds 21 to 23, which the design had not seen.

| Own signal | 20 dB-Hz | 17 | 14 | 12 |
|---|---|---|---|---|
| Before | 26 | 53 | 167 | 181 |
| After | 0 | 53 | 116 | 180 |

**Cost,** in good fixes of twenty devices with beacons, for 60 s under three skies:

| Crowd | Before | After |
|---|---|---|
| 15 to 20 dB-Hz | 99.2, 99.2, 98.8% | The same |
| 9 to 14 dB-Hz | 87.0, 86.2, 70.7% | 87.0, 85.7, 70.0% |
| GPS alone | 4.8, 50.7, 0.3% | 4.8, 50.5, 0.3% |
| 12 to 17 dB-Hz, with 15% spoofed for 10 s | 98.8, 99.3, 97.5% | 99.0, 99.2, 96.8% |

Ten devices at 6 to 11 dB-Hz beside six strong ones had the same rate over 400 s on two skies, so false alarms did not pile up there. Devices with a list run none of this.
Letting any solution of five satellites lower the sum cost nothing, but left five more wrong fixes in three runs at 14 dB-Hz.

## What had no twin

The rest is a device that follows the liars before its own search has given a lock. Their solution has all the usual satellites, so `SearchScheduler` rests, and the device never finds its signal. That is so on one seed of three even at 17 dB-Hz.
Its samples hold the signal and a deaf device's do not, so no sound scenario gives the same inputs. `regressions/liars/beacons_list_only_liars_before_an_own_lock` holds the case.

| Tried, and reverted | Result |
|---|---|
| 6a8583e2: by beacons, cover the assistance's region until the own signal has proved a lock | No wrong fix in 18 runs at 12 to 17 dB-Hz and 1,000 or 3,000 m, where there were 317. It costs at most 1.5 points at 9 to 20 dB-Hz. But `abyss` with beacons, for 70 s on seeds 31 to 33, falls from 58, 52 and 52% to 12, 7 and 5%. It is 10 km for every device that only pooling can serve |
| 889684cf: go on searching while peers steer a device that does not see its own signal | 154 wrong fixes in place of 158, in six runs. Alone, the device of one such sky has a fix after 6, 11 and 27 s at 17, 14 and 12 dB-Hz. Why the prototype's rounds find so much less was not traced. At best it shortens the wrong spell to those times, and every deaf device would search for good |

## The guest

A guest has no samples, and took its hosts' word. It now gets the bound of a receiver whose signal confirms nothing (1994efbb).
`unheard/guest_hears_only_liars` had 25 breaches, and has none. Without a list or anchors a guest states 10 km, where nine of its fixes in ten were good.

# Barometers that were stuck or absent gave wrong heights

**Found by:** the testers `gauger` and `scout`, both models, in [three](gauger-01-lift-breaks-the-vertical-bound.md) [earlier](gauger-02-one-wrong-barometer-misleads-its-neighbours.md) [entries](scout-05-neighbours-without-barometers.md).
Two of the faults had no test, because the simulated world could make neither a lift nor a device without a barometer. It now makes both, and the sweep draws them.

**Cause:** The vertical bound never trusted a barometer, but the height and `height95_m` took the rise between a device and its pool to be right wherever two barometers gave one, and the fit took it to be exact.

**Fix:** Each thing that speaks against that rise now enters its expected error.

| Evidence | Where | What it mends by itself |
|---|---|---|
| A levelling could as well have moved the other side: that side has at most twice as many devices, and no range holds them | `RelativeHeights::own_doubt_m` | The pair on a deck |
| The layout in three dimensions has another rise than the barometers | `doubted_height_m2` | A lift within ranging's reach |
| The ranges are so old that a lift can have gone on unseen | The same | A lift beyond it |
| The own signal, which needs no barometer, contradicts the height | `height95_by_signals_m` | Not measured apart |
| With the rise in doubt, the barometer is weighed against the pool's signal plus that doubt | `up_m` | The deck above a group without barometers |

A barometer's climb is no longer stated as known while its height is in doubt, or while the own carriers lean 5 m/s away from it. The lift's first runs showed that fault: riders at 8 m/s stated a climb of zero, which the checker calls a false velocity.

These are two seeds of 40 s in virtual time, on correlator outputs, beside a lobby of 14. Lifts go at 8 m/s with stuck barometers.

| Devices | Fixes | Outside `height95_m`, before | After | Median error, before | After |
|---|---|---|---|---|---|
| Five faint ones 40 m above a lobby without barometers | 300 | 0 | 0 | 30 m | 6 m |
| A faint pair at 80 m, of which one reads the lobby's height | 120 | 60 | 0 | 75 m | 74 m |
| Riders with a signal | 126 | 55 | 11 | 34 m | 20 m |
| Riders without one | 126 | 126 | 15 | 95 m | 100 m |
| The same, where ranging reaches 45 m | 57 | All | 20 | 47 m | 47 m |

In the last row 50 fixes were off by over twice `height95_m`, and now none is.

**Cost:** The median `height95_m` of sound devices went from 10.1 to 10.2 m in a station of 30, stayed at 9.4 m with ranging that reaches 40 m, and went from 12.0 to 12.8 m for eight devices spread over 240 m.
The deck above the lobby without barometers still states a wide `height95_m`, 80 m where it was 59. It covers a wrong barometer, which nothing there could show.

**Checked:** Sixty sweep scenarios with lifts or few barometers, at `--size 1200` with their claims audited, had 50,411 fixes, no violation and no false claim.
Nor did lifts of 17 m/s, or abrupt ones of 60 and 100 m/s, among devices with accelerometers. At 17 m/s and beyond ranging's reach, 34 of 57 fixes were outside `height95_m`, which allows for 10 m/s.

**Tests:** `Heights.*`, `Sensors.ALiftRaises…` and `Sensors.AShareOfTheDevices…`.

**What failed:** A fixed threshold of 20 m for the layout's rise. Eight devices over 240 m barely fix three dimensions, and their median `height95_m` went from 12 to 21 m. It now grows with the ranges that join a device to its pool.
Asking that the device be deserted missed riders who still range each other.

**Left:** The heights of the pair and of the riders are as wrong as before, and only their doubt is stated. The layout follows a lift within a few metres, so it could replace a stuck barometer once the own carriers have said which way is up.
While riders with stuck barometers stay in a lobby's pool, the lobby has fewer narrow bounds: 421 to 643 good fixes of 714, against 691 with sound barometers. In one run most of the others were set by `own_signal`, at up to 10 km, so the lobby no longer trusts its signals. Why was not traced.

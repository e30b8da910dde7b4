# Without timestamps, a repeater's signal still vouched against a ride

**Found by:** the tester `auditor`, a model. [An earlier fix](ride-across-the-line-to-a-repeater.md) had mended it only with timestamps.

**How it showed:** A device at a distant repeater's antenna rode across the line to it. It erred by 50 m with a bound of 41 m.

**Cause:** Under the hypothesis that the own signal is a repeater's, the own window still limited the ride. So did the power of the own grid, and of peers that may be wrong.

**Fix:** Without timestamps that window counts for nothing, and the suspects' power is taken to outlast any ride. The sound bounds have a reach of their own, so they do not pay for this.
An accelerometer still limits a ride that begins in the window.

**Test:** `regressions/repeaters/ride_under_a_repeater_without_timestamps`, which was an expected failure.

**Cost:** These are good fixes in the first 42 s, on one sky, with the median reach.

| | `life/commute` | `radios/distance-only` |
|---|---|---|
| The true bound, with even ranging | 25%, 75 m | 68%, 56 m |
| **And ranging in bursts** | 76%, 44 m | 98%, 38 m |
| And peers vouch with their windows, as for guests | 78%, 44 m | 99%, 38 m |
| And ranging in a host's rounds | 81%, 42 m | 100%, 38 m |

Twenty devices on a link of up to 400 ms fell from over 60% to 17%, since their ranges are older. `life/stragglers` fell from 76% to 66% at any age on one seed, across these fixes and others.

These are good fixes from 30 to 48 s on skies 1 and 2. The later build also has [the rooms](../position/rooms.md) and other fixes. In the last two rows, `ride` sets nearly every bound.

| | a144a07f | After |
|---|---|---|
| `station` | 99.9, 100 | 99.9, 100 |
| `deep` | 98.7, 98.8 | 98.7, 99.1 |
| `places/concrete` | 91.9, 28.4 | 86.5, 28.4 |
| `life/station` | 58.0, 55.6 | 55.4, 55.6 |
| `life/commute` | 94.0, 91.9 | 67.3, 75.1 |
| `life/mall` | 81.7, 76.7 | 1.6, 31.4 |

The mall ranges to only 40 m. Its median bounds rose from 48 and 38 m to 100 and 85 m, and its sound bounds stayed at 44 and 32 m. Vouching was not tried there, and may help more.

**What failed:** I expected vouching to win the most. It gave two points, and two forgers can defeat it, so it was left out. The reach is the age of the newest own ranges, which no peer's window shortens.

**The other levels:** A remembered place that the assistance carries also adds the own window's reach. One aimed run, of a ride of 300 m under that repeater, came to 0.68 of its bound, and it was left as it is.

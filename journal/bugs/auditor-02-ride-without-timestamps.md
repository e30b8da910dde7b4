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

## Winning good fixes back (built, taken back, and [brought back](../position/newest-ranges.md))

The commit "Let the newest ranges limit a ride at their own time, and make more of them count" has the changes and the test below. It was taken back because four tests failed with it:
`depth_below_a_tower` on its other seed, with a false `sound_lever`; `Faults.ASlowDisk` with GPS alone; an open `ten_under_a_liar` scenario, with 42 breaches for 36; and `RandomFaults.OpenALack…`.
We did not trace whether it harms them or only redraws their noise. It changes no lever's own bound, and such false claims were [mended later](false-levers-below-a-tower.md).

A trace of every fusion showed that the ranges' reach until the fix set nearly every wide bound. In the mall it was 70 m, where the newest range was 0.25 s old. There were three causes.

1. **A range fits again after a ride right past its partner.** That was excluded only if the whole ride until the fix was shorter, which it never is among partners within 40 m. The ranges now first limit the ride at their own time.
2. **Only five of eight requests were answered,** partly since each newcomer was asked, however far off the layout had it.
3. **The late half of a burst often missed the message.** The requests now come in one round of 63 ms.

These are the mall's fixes from 24 to 34 s, on one seed, before the wider allowance for storms. The second and third rows were measured on trial forms of the changes.

| | Bounds within 75 m | Median reach |
|---|---|---|
| The first change | 46% | 66 m |
| And the second | 66% | 53 m |
| And the third | 77% | 47 m |

The first change alone took good fixes from 85 to 98% in `life/stragglers` on seed 2. From 30 to 40 s it took bounds within 75 m from 80 to 88% in `life/commute`, and from 7 to 40% in the mall, whose staff lose their signal at 35 s.

**Test:** `DistancesAlone.ACrowdWithShortRangingHasMostlyGoodFixes` asks for 90%. Without the changes, 78% of its bounds are within 75 m.
Forty-eight audited runs had no violation or false claim. Sixteen were this bug's scenario on a usual link, with other rides. In 32 on new seeds, a part of a crowd hopped at up to 100 m/s, half of them in a fade. The worst `pool_ride` was 0.96 of its claim.

**Tried again** on f9e11ab4, after the false levers below a tower had been mended. The commit still applies, and `git revert f1c440f3` brings it back.
Over four skies from 1101, `life/mall` had an any-age rate of 62% where it has 10%, a median bound of 65 m for 88, and no breach. Of the open scenarios and twins, 39 ran and all held.
It stays out, since the regressions, the other tests and an audited hunt were not run with it, and it narrows a bound. That is the first thing to do for crowds without timestamps.

**Not built:** Two vouching peers may each stand at the antenna of a repeater of their own, which the envelope covers. More vouchers than can be wrong would gain about 5 m, by the trace.

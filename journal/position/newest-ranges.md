# The newest ranges first, and from peers who can answer

**Problem.** Without timestamps only ranges limit a ride, and that limit set 76 of the 93 points of good fixes that `life/mall` lost.
[A cure](../bugs/auditor-02-ride-without-timestamps.md) had been built, and taken back because four tests failed with it.

| Change, in `life/mall` for 90 s on one sky | Any-age rate |
|---|---|
| Neither | 7% |
| The newest ranges limit a ride at their own time, and are made in one round | 60% |
| Peers beyond the reach get few turns | 20% |
| Both | 67% |

Those are the prototypes' figures. The code that was kept gives 76% from 16 to 34 s on skies 6101 and 6102.
Some of those points were false, since [peers' ranges were misdated](../bugs/ranges-dated-by-their-arrival.md), and the same runs now give 68%. The narrower reach let that break a bound, which no earlier attack had found.

## The tests that failed

| Test | Cause | Outcome |
|---|---|---|
| `depth_below_a_tower`, other seed | A false lever, [mended since](../bugs/false-levers-below-a-tower.md) | Passes |
| The open `ten_under_a_liar…` | Its ceiling has changed since | Passes |
| `RandomFaults.ALackOfCpu…` | [A bug of the link](../bugs/thin-links-refuse-each-other.md), which the old noise hid by a second | The link is mended |
| `Faults.ASlowDisk…` with GPS alone | Noise. Eight seeds give 0.66 to 0.99 before and after, with a mean of 0.84 both times | Judged over those seeds |

## What failed

The first form of the second change took any peer beyond 0.85 of the longest range for out of reach once it had missed, and in a crowd tried such peers in one turn of 24.

- Five riders lost 3 points. A small group's longest range is its own width, so its farthest pair lost its turns to one lost exchange. The rule now needs a crowd, with a peer clearly beyond the longest range.
- Peers that the layout could not place were tried as seldom, though only a range can place them. They keep one turn in six.

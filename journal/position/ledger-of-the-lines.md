# The ledger of the metro's lines

Rates are any-age percentages from 30 s on, for `scenarios/lines.toml` at `--scale 0.0034`, on correlator outputs in virtual time, without equipment.
Skies 7101 (Lima) and 7102 are those of `canopy plan`, and ran for 125 s. Seed 1 is the file's own sky, for 180 s. A redraw of the noise moves a rate by a point or two.

## The problem

The lines had about 76%, against a target of 87%. That figure came from temperate skies. A trace of every term of every bound showed that Lima had 57%.
There, `ride` set nine tenths of the bounds that were too wide in a settled crowd. Its level was a sum of three parts:

| Metres, at the median of the good fixes | Temperate | Lima |
|---|---|---|
| 100 m/s since the round of ranging, at 0.61 s | 39 | 39 |
| The tolerance of the ties | 8 | 8 |
| The errors beside the ride | 15 | **24** |

So every bound in the tropics stood within 5 m of the limit, and anything else pushed it over.

## What was taken out

| Change | What it gains by itself |
|---|---|
| [Only the error along a ride counts](beside-a-ride.md) | 6.5 points in Lima, and 2 on sky 7102 |
| [The fit beside a ride estimates the ionosphere](beside-a-ride.md) | 14 more in Lima, and 0.2 on sky 7102 |
| A ride up to the fix is no faster than this device can go | 9 m of reach on a platform that a train passes at 20 m/s. Its rate was not measured apart |
| [The layout rests on the own group](the-layouts-rest.md) | The red line of sky 7102 goes from 69.9 to 77.2% |
| [A train without a signal gets few turns of ranging](the-layouts-rest.md) | From there to 79.9% |
| A round of ranging keeps its place through a tunnel | Nothing by itself: 79.2% |
| [A peer's first stamp replaces the guesses of its clock](../bugs/ranges-seemed-old-after-a-tunnel.md) | With the last row, 81.7%, and over a second of a train's wait |

| | Seed 1 | 7101 | 7102 | Mean |
|---|---|---|---|---|
| eae28779 | 80.1 | 57.1 | 80.1 | 72.4 |
| With these changes | 81.8 | 82.5 | 85.2 | 83.2 |
| A train's waits at the median of each stop, before | 5, 5, 7, 6 s | 9, 9, 8 s | 6, 6, 16 s | |
| After | 6, 4, 5, 5 s | 5, 4, 5 s | 4, 4, 14 s | |

One more train of seed 1 never has a good fix, before or after. The changes were made on these three skies, so the mean is no test on new ones. **The target of 87% is missed.**

## What is left

Each lost second is charged to the first row that applies.

| Points | Seed 1 | 7101 | 7102 | Forced or slack |
|---|---|---|---|---|
| Under ten neighbours | 4.8 | 5.2 | 2.6 | Forced. By beacons all may be a crowd's wrong fifth, and the own grid's level is over 100 m |
| Half of the pool or more may be wrong | 1.5 | 3.3 | 2.5 | Forced, by argument. A train of 52 in its tunnel is in reach of a platform of 23 for ten seconds, and 14 of those 23 may then be wrong. The margin for hidden neighbours adds some slack |
| No fix yet, after a tunnel or an entry | 1.4 | 1.6 | 1.5 | One second is forced. Riders lose the time in a tunnel, which costs another |
| Too wide in those first ten seconds | 1.7 | 1.5 | 1.3 | Slack: the own signal has yet to confirm the pool, and the layout is braking |
| The own signal does not confirm the pool | 1.6 | 0.1 | 1.2 | Slack. Most are spells of a few devices in a good crowd |
| Too wide even without a ride | 3.9 | 0.9 | 1.2 | In the deep hall of seed 1 the storm sets 66 m, and four more peers count as wrong for standing [near a possible antenna](repeater-test.md). Those are slack |
| A reach of over 58 m | 2.6 | 2.6 | 2.7 | Slack. Ties add up across a train that starts, and are sparse at a hall's rim |
| A shorter reach, beside a loose geometry | 0.6 | 2.1 | 1.3 | Slack. At the rim a bias of the own ranges passes for distance |
| Other | 0.3 | 0.1 | 0.5 | |

The forced rows leave a ceiling of about 92%. No twin is committed for the second.

## The age of the evidence

Without timestamps, the strict bound is now about 100 m/s times the time from the round to the fix, plus 20 m, at any latitude. A good fix needs a round after 0.47 s, and so a message after 0.74 s.
I found no way to remove that slope.

| Idea | Result |
|---|---|
| Tie each peer by the sky positions at the signal, without any that may be the own antenna's, and add 50 m | Built. It caps the reach near 80 m whatever the ranges' age, where it had reached 200 m. That won no good fix on two skies, and was dropped |
| Split the delays of results and messages otherwise | On paper 1 m. Fewer ranges arrive for each metre that is won |
| Late own ranges, to partners whose windows vouch | A fifth of the crowd outnumbers eight partners. A random choice of four would fit the risk, but the round [cannot spare them](what-the-ties-lack.md) |
| Add the ties' noise to the errors in quadrature | On paper 3 m. But the best of several ties is taken, which uses up most of their two deviations |
| A second datagram at 0.97 s, with the results that came late | On paper the round moves 70 to 80 ms later and as many ranges arrive, which is 7 to 8 m. It would cost about a seventh more CPU. Not built, and the best lead for loaded machines |

## Other scenarios

These scenarios played no part in the changes. Their skies are from 7101.

| | Skies | eae28779 | With the changes | Target |
|---|---|---|---|---|
| `hard/pilot`, from 30 s | 4 | 75.6% | 81.3% | 65% |
| `hard/slow-evening`, from 16 s | 2 | 31.2% | 34.9% | 50% |
| `life/mall`, from 40 s | 2 | 62.9% | Not measured | 82% |

`commute`, `turnstiles`, `arcade`, accelerometers and real daemons were not run.

## Checks

All runs were audited. None had a violation or a false claim.

| | Scenarios | Fixes | Worst error over bound |
|---|---|---|---|
| `canopy hunt --threats narrow_ride` from seed 9100000, before the mend of the stamps | 133 | 83,800 | 0.83 |
| `--threats train` from seed 9200000 | 16 | 42,900 | 0.42 |
| Two devices under a repeater hop at 100 m/s just after the round, in the tropics, with slopes of up to 1 m a degree and mostly two reflections | 24 | 17,100 | 0.85, where eae28779 has 0.78 |
| The same with 1 to 1.6 m a degree, and always two reflections | 36 | 18,500 | 0.93, where eae28779 has 0.91 on that scenario |

The largest rise in one scenario was from 0.69 to 0.85, beside two reflections of 70 m. That is far from the two million fixes that were asked for.
The new times of the rounds redrew two tests. One showed [an older gap in the test for a repeater](../bugs/one-far-device-cleared-a-repeaters-knot.md), and the other had compared one second by chance.

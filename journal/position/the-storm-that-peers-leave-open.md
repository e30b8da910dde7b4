# The storm that peers leave open

## The problem

On radios with six or eight sessions the layout stays open, and the pool's level is hundreds of metres. A device then falls back on its own grid, whose level the storm sets.
Without any storm, an earlier trial gave `hard/tall-library` a sound rate of 60% for 40%, and `hard/ferry-terminal` 76% for 61%. The peers have the same sky, and their residuals show a storm whatever their places.

## The design

Each peer gets a free place and clock, their residuals are added, and the storm's plane is fitted to the sum. [The derivation](../../docs/derivations.md#the-storm-that-peers-leave-open) has the rest. A prototype had three shortcuts:

| The prototype | Now | Why |
|---|---|---|
| A margin of 1.3 on the plane's variance, for the excess paths that both fits hold | The exact covariance between the two, or none, whichever is worse | A device in another room shares no paths. The own grid stays out of the peers' fit, so no noise is shared |
| The peers' worst subsets in eight directions | Every own pair of wrong satellites beside every pair of the peers' | They are about 100,000. All terms are downdates of two short vectors, and a vector kernel tries them |
| Three sizes of storm | The widest alone, at the chance that the better evidence gives | A fit that allows for larger variances holds under smaller ones |

In the library and the ferry hall, the shared paths cost 0 to 1 m of the median level. The peers' wrong satellites cost 10 to 19 m of it, which is most of what is left to the ceiling.

**Rejected on paper.** Cauchy's inequality bounds the shared paths without any product of subsets, but we estimated 10 to 20% of the level for it. One Gaussian about all of the peers' subsets would reuse the all-clear's code, and join every subset's worst at once.
The own residuals could join the fit, but add nothing where the shared paths dominate.

**A wrong guess.** We expected the peers to remove nearly all of the storm. They leave 0.5 to 0.8 m a degree, since the excess paths that a venue shares do not average, and each m a degree moves a fix by 13 m.
In the library's stacks, with 19 satellites, the level falls but stays over 75 m.

## The strict bound

A group of under five with a list has no wrong peer, so `bound_h_m` takes the same level. With one wrong peer it takes the worst case without each.
With more, the group is a crowd and its own signal is in doubt. That hypothesis needs the geometry, so nothing is gained and nothing is tried. By beacons the own grid's plain region still counts, since all peers may be wrong.

## What it gives by itself

These are good and sound rates in virtual time on the correlator signal, on seeds 11 and 12. The sound bounds then had no geometry of their own yet, and the two gains overlap.

| Scenario | Without | With |
|---|---|---|
| `hard/ferry-terminal` from 16 s: the hall | 41 and 58%; 49 and 60% | 41 and 86%; 49 and 88% |
| Its tram | 3 and 25%; 7 and 39% | 3 and 50%; 7 and 45% |
| `hard/tall-library` from 16 to 50 s, sound rates: stacks, foyer, steps | 35, 34, 0%; 31, 19, 0% | 35, 37, 26%; 31, 29, 61% |
| Groups of 3 to 8 with a list and ranging to 40 m, from 20 to 50 s | 17 and 31%; 7 and 13% | 21 and 44%; 7 and 14% |

It runs only for a bound of over 60 m that the own grid could beat. A thread's CPU clock around it gave 0.36 ms for each device-second in the library, 0.44 in `hard/arcade` and 0.63 in the small groups.
That is 1.4, 2.2 and 5.0% of those virtual runs, which count the world but no real correlators.

## Checks

| Runs, all audited | Claims `pooled_storm` | False | Worst |
|---|---|---|---|
| 120 steep storms over two rooms, each with its own reflections | 3,226 | 0 | 0.68 |
| 60 storms over 4 to 9 listed devices, with reflections and, from six on, a liar | 1,204 | 0 | 0.55 |
| `canopy hunt`, 88 scenarios from seed 62000, at storms, rooms, satellites, short ranging, forgers and overlaps | 2,980 | 0 | 0.39 |

`PooledStorm.SearchFinds…` holds the kernel against both fits written out for each pair of subsets. No run aimed a forger at the peers' plane, which only `PooledStorm.StrictBound…` does.

# Changed tests, from 33e5f69e to bb56f374

A model that wrote none of these changes read every change to an existing test, scenario, checker rule and world model, and the new test programs but for the fuzzers.
Most verdicts come from reading. The figures are from single virtual runs with the correlator, at 391c1452. No test program was run.

No existing fault scenario has another seed, timing or workload, and no ceiling rose. Each safeguard's edit still matches its code. The checker has lost no rule.
Every new test that was read asserts something, and no device code includes the simulator.

## The world and the envelope

| Change | Verdict |
|---|---|
| Galileo's data channel sends the ten fixed symbols that start a page | It departs from the world model's "unknown symbols", and helps the device. It is more faithful, as a real recording shows, which the model allows. Every figure for Galileo alone rests on it |
| The simulated roof starts 20 s before the run | Allowed, since a fixed receiver is past its cold start. But it was the answer to a new regression that failed, and the device was not mended. One that has no statement yet still has the wrong answer of `storm_that_looks_calm` |
| Four routines of the geometry count less work | Two fell by 3.5 and 1.7 times, where 1.4 and 1.2 were measured, which made `slow_cpu` kinder. They now count the measured gains |
| GPS sends whole messages | Harsher. What a navigation file does not give is drawn from the seed |
| No signal reaches into a tunnel | It only takes signal away, and `no_coasting` is unchanged |
| Too many wrong anchors, or a fast storm beside an all-clear, uncover a fix | These are the contract's limits. They last 4 s and 31 s longer, for the ranges and statements that are still in use. An anchor has a session and airtime for every device, which is kinder than a real one |
| Guests | They are nobody's neighbours, and a violation or false claim of theirs fails the run. Only their rates are apart |
| Searches draw no storm over 3.7 m a degree without an all-clear | The envelope still covers steeper ones, so a clean search says nothing of them |

## Weaker

| Change | Verdict |
|---|---|
| The five `Sleep` tests went with the old duty cycle | The new ones ask for waking at a bound of 72 m, for 60, and at a peak of 14 deviations, for 30. That is the new design. `SleepingCluster.KeepsItsFixes…` is unchanged |
| `neighbours_too_slow_to_beacon` is a regression, whose new run with GPS alone owes 17 fixes, for the usual 20 | Fair: it has 17 with `--solo` too. The run as written keeps its floor, and may no longer break a claim |
| `Sweep.AQuickSlice…` keeps its eight seeds, but seed 3 now draws anchors | Slightly, since anchors can hide a fault of another bound. Seeds 3, 4 and 6 gain storms or guests. Five more threats change which one a hunt's seed gets |
| `OnLayout.ThePlaceByGpsStands…` tests the decision, and no longer the place that results | Slightly. The inputs are the same |

Some new tests changed after their first commit. `Coherent.BlocksWithUnknownBits…` asks for 1.7 times the looks, for 4, and a test of `Parts` was replaced, because [the old weights were a bug](../bugs/known-bits-outweigh-the-end-of-a-window.md).
`GuestPartners.Surround…` failed with four hosts and now takes five, as the product does. `WithoutGps.ARiderInEchoes…` was deleted because it passed without its fix, and its scenario still breaks no promise.
By their author's account, `WithoutGps.AStepOntoTheSidePeaks…` and `FollowersFind…` pass without the code that they were written for.

## New open scenarios

| Scenario | Verdict |
|---|---|
| `crowd_of_liars_within_the_anchors_region` | A wrong answer in spite of anchors: 7 violations, at up to 1.69 times the bound. It has no twin, as the README now says |
| `slow_device_is_silent_among_peers` | Worse than alone. Its header lets no bound break |

## As strict, or stricter

- `repeater_guides_riders_to_a_wrong_place` is a regression with the same scenario, and no ceiling.
- A guest's keyring is no longer empty. That assertion now takes an unknown role, and a guest's key must be uncertified in a receiver's link.
- The tests of the grid, the pilots, the separation, the layout and the scenario's defaults follow changed interfaces.

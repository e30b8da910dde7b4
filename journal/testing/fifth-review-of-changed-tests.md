# Changed tests, from 08e03ce5 to 8ea807cc

A model that wrote none of these changes read every change to an existing test, scenario, ceiling, checker rule and world model.
Most verdicts come from reading. The figures are from single virtual runs with the correlator, at commits from 027cd273 on. No test program was run.

Neither the world nor the envelope is kinder. A used device's oscillator now differs from its earlier day, CPUs can be slow, and forgers can hasten or withhold beacons.
Devices are told their radio's number of ranging partners, which a real driver knows too. The checker has one more rule for "never worse than alone", and has lost none.

## Weaker

| Change | Verdict |
|---|---|
| `open/unlisted_fifth_under_a_repeater`, a wrong answer, has seed 194 for 48. The broken bound is now `open/unlisted_fifth_breaks_a_bound`: seed 96, 44 s for 32, and ceilings of 8 breaches and 1.8 times the bound, for 4 and 1.4 | The bug needs a run of lost datagrams, and the roll call changed which are lost. Seed 194 fits the old ceilings only because it shows one false claim and no broken bound, so the review asked to keep seed 96. That gives 8 and 1.69. Seed 48 is clean, and is now the ordinary test `UnlistedFifth`. [The roll call's entry](../system/roll-call.md) has the rate over seeds |
| `LinkSample.ANewcomerAllowsForTheCrowd…` asked that no neighbour be left to find after 22 s, and now accepts a margin of four | The margin adds no wrong peer in this crowd of 40, but would in one of 41. The test now also asks that all 40 are listed |
| `LikelyCarrier.TheLastFixesWiden…` asked for a band of over 1.14 ppm after 600 s. It now asks for that growth at 200 s, and for 0.5 ppm after a day | The design changed. The world's two days can differ by 1 ppm, so the band can miss. That costs time and no truth, and `StartWithoutClocks.ARememberedFrequencyThatIsWrong…` limits the time |
| `LocalLink.ASocketHearsAsManyGroups…` reads after each datagram, where it read after a burst of 254 | It no longer tests a burst over many groups. It is stricter otherwise: 512 groups, the cells too, and in order |
| `Census.ALateDatagramOfAnyKind…` no longer asks for an exclusion in the first window | The old assertion asked for a wrong answer, which `repeater_ends_as_the_links_turn_late` shows. It also checks the list of those present now |
| `Peers.AnAccessPointThatIsolates…`, itself new, accepts "short of CPU" after the recovery | Slightly. It still asks that the isolation is named, and that it and every other problem end |

## The roll call's claims are not judged strictly

- The device chooses `for_s`, up to 65 s, and a neighbour that came later is not counted against it. Both claims take the longer time of the two counts. Only `RollCall` tests judge the margin for later arrivals.
- Forgers with fast beacons and neighbours on poor links are left out of `crowd`, although the envelope's fifth counts them.
- The counts of the other draws, which `Draws` may choose, are not claimed.
- A miss has a risk of 1e-3 and fails no run. Unlike a lower rung's miss, it has no hypothesis of its own: the top rung, at 4e-9, rests on the same counts. The earlier estimate had no stated risk at all.

`wrong_peers` and the bound itself are judged as before, so a miss that does harm still fails a run. After the review, `Claims.TheHiddenAre…` shows that the checker catches a false count.

## New open scenarios

| Scenario | Verdict |
|---|---|
| `storm_that_looks_calm` | Its twin is true by the unchanged rules of `OpenTwin`: the same sky, power and assistance, and ranges within 2 m. The twin has 96 covered fixes and no breach. It is one constructed case, at 1.07 times the bound, and does not prove that the storms at 1.8 times have twins. The ceiling of 360 breaches holds almost nothing, since the run has 176 and 96 fixes can give 384. The ceiling of 1.2 times the bound does hold it |
| `neighbours_too_slow_to_beacon` | No twin. The claim was false on all of 12 seeds, and on all of 8 with the device starting 8 s late. No bound broke |
| `repeater_guides_riders_to_a_wrong_place` | No twin, and none is claimed. Its header lets no bound break |
| `links_later_than_three_seconds` | A regression, and the [price of two true bounds](../bugs/late-datagrams-excluded-too-much.md). It has an argument and no twin. Its ceiling is all seven devices, so only the ceiling of none by sound bounds holds it |

## As strict

- The deleted test of `Discovery` is now `RollCall.DevicesThatWakeTogether…`, with the same crowds, pauses and limit. It counts the beacons to all, and holds the rest to the link's budget.
- `BriefWitnesses.OpenByBeacons…` is an ordinary test with the same limit. The new expected failure is a harder case with the old ceiling.
- `Sweep.AQuickSlice…` runs the same eight seeds on more threads. Accelerometers and slow CPUs come from dice of their own. Three more threats change which threat a hunt's seed gets.
- `UsedDevices` lost its assertion of equal frequencies with the world's change, and has one on their difference.
- The tests of the guard, the keys, the grid, the record book and the round planner follow changed interfaces. Geometry trials now obey a limit on partners, which no earlier case sets.
- `./test` runs the same stages with the same time limits, in another order.

## Stricter

- The ceilings of `open/timely_by_chance_*` fell from 8, 13 and 6 to 2, with none by sound bounds. Every run that is compared with solo now owes its sound bounds, whatever its ceiling.
- `storm_behind_a_reflection`, `late_links_widen_the_bound` and `brief_witnesses_by_beacons` as written, and five expected failures of starts and searches are ordinary tests with the same limits.
- `LocalLink` fails if its inner process ran no test. The fuzzers take raw datagrams and votes.

## Weakened, and then restored

- `WideRepeater.IsNotSuspectedInACrowdThatFades` was an expected failure for a few commits, with its floor on a mean that let one seed fall to 92%. It is again as at 08e03ce5.
  [Its fix](../bugs/levels-that-lag-a-fade.md) reads as sound: it only lowers a grid's levels to its measured power, as was already done for grids without a place, and changes no threshold.
- The open overload by ten brief witnesses moved to another seed, and grew from 3% to 8%. It is mended, and both seeds are regressions.

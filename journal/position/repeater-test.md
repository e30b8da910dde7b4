# One test for a wide repeater in each epoch

All runs are in virtual time on the correlator signal. "Before" is commit b367a66. [The manual](../../docs/derivations.md#one-repeater-over-many) has the test as it stands.

## The problem

The [watch](repeaters.md) had grown to about 920 lines. It kept 14 facts about each neighbour and 15 about itself, and each of a dozen bugs had added a rule. Four rows of the README's wrong answers were still its own,
and all four had one cause: it cleared a neighbour on evidence that a repeater can also produce.

| It cleared a neighbour by | But |
|---|---|
| Faint power | A strong signal reads as faint when it is sought at the wrong place or velocity, as a rider's is. |
| An earlier epoch, until something changed | A repeater that adds no power and moves its devices little shows no change. |
| Silence | A witness may lose 60% of its datagrams. |

So the new test reads one epoch, and only a place that follows the ranges clears a device.

## What each part gains

The rates are good fixes on one sky (8101), in runs of 55 s. They served to choose between designs, and the table further down has the cost of the result.

| Design | `abyss` | `concrete` | `thin-link` | `corridor` | `library-worn-flash` |
|---|---|---|---|---|---|
| Before | 52% | 98% | 98% | 70% | 96% |
| A. Every group of agreeing places must prove itself at 4e-9, or count as wrong on top of the fifth | 0%* | 69%* | | | |
| B. Groups of up to a fifth are left to the fifth, and only a majority needs the full proof | 30% | 86% | 87% | 3% | 67% |
| C. Odds of 6 for every group, a minority shares the fifth, and loosely ranged peers are tested together | 42% | 97% | 98% | 57% | 96% |

\* In runs of 36 s.

A is the commit "Test for a wide repeater afresh in each epoch" (af2382b8), and C is what stands. A prototype had no step for the device near the antenna. It passes a huddle of 30 under an antenna
350 m away, if one far device stands at the right distance from both: the layout turns about that device, and the odds are over 50. `NearAntenna.AHuddleCountsAsWrong…` is that case.

A is not rigorous either, since a repeater may be over any part of a group that passes. In a crowd of *n* whose places have a deviation σ, a share *f* that passes unseen pulls the pool by about 6 σ √(*f* / *n*),
which is 7 to 10 m in `abyss` beside a bound of 75 m. What can be large is the pull of a majority, because the fit follows it. So C counts a majority in full and lets a minority share the fifth.
That leaves a minority near the antenna, together with a full fifth of other faults that also lie on the layout, outside what is proven. The manual lists it.

Seven more parts each came from a failure:

| Part | Without it |
|---|---|
| If the cleared peers give no fix, all peers give one with the assistance's bound | A faint device has no place until it has had a fix. In `skylight`, the shops then alternated between 10 km and no fix, and 3% of seconds had a bound under 250 m. With this and C, 64% do, against 93% before. |
| The places by GPS alone must not be drawn together | For two epochs after a repeater began, eight of 13 devices still read their old places from their pilots' side peaks, and passed at odds of 23 to 27. `repeater_excluded_too_soon` had 7 false claims. One device's place by GPS was too noisy to object, but the slope of all of them is not. |
| One grid's place by GPS replaces its place by all satellites at three deviations of their difference | The first rule added the two variances, though one place includes the other. Two devices whose pilots were 61 and 81 m from their places by GPS were then cleared, and the same scenario had two false claims in CI. |
| Up to a fifth of vague places share the fifth, if nothing points to an antenna | A slow disk shortens a window, and one or two vague places are too few to be tested. With GPS alone, such peers were in 76% of the pools, where a test asks for 80%. |
| A grid that has faded is placed with its present power | Levels take 4 to 7 s to follow a fade, and a grid had no place until then. A fade of 8 dB gave twelve sound devices 10 km for 5 s, and 53 to 62% availability. It is over 99% again. |
| Two whose fresh places differ by more than their protection levels are not both among the five | This needs no ranges. It took the devices that are worse than alone in `open/timely_by_chance_*` from 11, 12 and 8 to 9, 12 and 6. |
| A shown repeater is refused through 4 s that show nothing | Five devices at 20% loss saw their repeater in most epochs, and gave the antenna's place with bounds under 250 m in the others. The watch had a state for this. It is now a counter in the monitor, which can only widen or refuse. |

## Two corrections after the review

**Late links.** The ceilings of `open/timely_by_chance_*` had been raised from 7, 7 and 4 devices that are worse than alone, and with silent neighbours counted the runs gave 8, 13 and 6. No twin excused that.

| Attempt | Devices worse than alone |
|---|---|
| Date the repeater by late places that differ, and grow the place from before it (the commit "Try dating a wide repeater by late places") | 8, 13, 6. The guess at the cause was wrong. The five that seem timely have no late grid at all, and in 33 of 47 such epochs at most one of them had a place |
| Date it by the links. A fix is covered only if the envelope holds at its window's start too. By then more of the late datagrams have arrived, so five rarely seem timely at both ends | 1, 4, 1 |

The second (72c0ef76) passed every test and 44 aimed runs, and was wrong. The window's start may be clean while the epoch before it was under a repeater that the envelope did not cover.
A reviewer, a model, built that case: 515 m off with a bound of 412 m. We had thought of it, and wrongly dismissed it as too rare. It is now the regression `repeater_resumes_as_a_late_link_recovers`, and the region is gone.
The audit had checked none of the region's own claims, since it skips a window in which the signal changes its source.

That refutes one method, and is no twin: a narrower true bound may still exist. So this is an unfixed regression. The ceilings were raised to the measured 8, 13 and 6, which a second review found weaker than 7, 7 and 4, and not justified by a wrong test. They must go back.
In `other_seed`, three devices also have a second whose sound bound is over three times the solo one. [A pulse](late-links.md) has since mended the runs, and that entry traces those three.

**A minority near the antenna.** Design C let it share the fifth, where b367a66 counted strong ones on top while they leaned towards one antenna or had just risen. So the bound covered less. Now the strong members always count on top.
b367a66 cleared faint ones by their power alone, so their sharing the fifth covers no less.

Peers that count as wrong can leave too few for a fix, as peers that are left out do. Only the second case fell back on the wide fix, so `resting_without_the_time` refused one that it gives alone. Both do now.

## What failed

- **Summing the grids of faint peers** was the plan for `abyss`. It was not needed: 48 of 59 places there are sharp, and the odds are 95 where 20 are needed. The other eleven are tested together by their places.
  The loss in `abyss` came from the count of wrong peers, and is a loss of 1 m in a median bound that lies at the limit of 75 m.
- **Lower odds for the vague places,** 3.5 in place of 6, gained nothing in `skylight`: 60% against 64%.
- **Deleting the second fusion for deaf devices** beside strong finders. It still serves an epoch in which too few finders are heard to confirm one another.
- **Clearing neighbours by late grids.** That would keep `open/timely_by_chance_*` at 7, 7 and 4, but a repeater may have begun since those windows. The own track would usually show that, so a narrower true bound may exist. It would need memory, and was not built.

## What it costs

Good fixes on skies 8101 and 8102, from `canopy plan FILE --set duration_s=55 --skies 1 --first-sky N --signal correlator --no-solo`. "After" is design C with the first five parts above, and none of the other changes of that day to the fusion.
Only 25 s of each run count, so these rates are not those of the scenarios at full length.

| Scenario | Before | After |
|---|---|---|
| `station` | 100, 99.8% | 100, 99.8% |
| `deep` | 98.1, 99.5% | 98.7, 99.7% |
| `abyss` | 52, 77% | 42, 58% |
| `places/concrete` | 97.6, 98.1% | 94.1, 98.1% |
| `neighbours/`, eight runs | 89.1 to 99.7% | 88.5 to 99.6%, and at most 1.5 points less |
| `eight-riders`; `five-riders` | 96, 92%; 96, 79% | The same |
| `short-radio`, `thin-link`, `distance-only`, `handsets`, `slow-link` | 94.7 to 100% | 94.0 to 100% |
| `radios/short-ranging` | 37, 28% | 37, 27% |
| `radios/corridor` | 70, 68% | 57, 46% |
| `life/late-night`, one sky at full length | 72.5% | 71.5% |

Three cases that had no good fixes lose their bounds under 250 m:

| Seconds with such a bound | Before | After |
|---|---|---|
| `mixed/skylight` | 93, 100% | 64, 29% |
| `radios/open-sky-short-ranging` | 20, 47% | 17, 11% |
| Fifteen faint devices with GPS alone, under two thirds of the sky | Over 50% | 0%. Their odds are 3 to 12, where 22 are needed. |

In `skylight` the groups near an antenna count up to 12 more peers as wrong, and in `corridor` half of the peers are loosely ranged. Pooling a few vague places gained nothing in `abyss`, which had 43 and 51% after it and after that day's other changes.

## Winning some of it back

These are single runs of 32 to 64 s, on sky 8201 unless another is named. Each figure is the share of the fixes, from a device's twentieth epoch on, whose bounds are within 75 m. Runs of one design differ by about 3 points.

Switching the test off gives the most that any change to it can gain:

| | With the test | Without |
|---|---|---|
| `life/mall` | 86% | 85% |
| A train of 25 that stops at a platform of 30, on sky 2 | 85% | 88% |
| `abyss` | 30% | 38% |
| `radios/corridor` | 28% | 40% |

`concrete` had 96%, with 0.3 peers counted near an antenna. Its fall from 70 to 59% came from [the storm's evidence](steep-storms.md#the-cost), and not from this test.
`life/weak-start` had 75% good fixes from 30 s on, once its search had found the signal.

The train lost most in single epochs just after its signal returned: once 3 good fixes of 54, against 40. A dump of the places showed why. One rider that had just found its signal, with a deviation of 34 m among others of 8 m, drowned what its carriage showed.
Step 4 now weighs such places down.

| Odds of step 4 | A group of 27 riders | Verdict |
|---|---|---|
| Equal weights | 5.7, where 6 are needed | |
| Weights by the stated variances | 15.6 | A forger states its own variance, and a few such could speak for a group |
| Those, with the rest of the crowd's variance in place of a free one | 21.3 | It also assumes that an antenna's places scatter no more than sound ones |
| Weights by the variances, but none over the median's (chosen) | Not printed | A sharp, sound fifth cannot speak for a group. It needed the two corrections below |

| | Peers counted near an antenna | Bounds within 75 m |
|---|---|---|
| The train's worst second | 11 to 4 | 41 to 51 of 53 |
| `abyss` | 1.2 to 0.7 | 32 to 34% |
| `corridor`, skies 8201 and 8202 | 2.6 to 1.9; 3.9 to 3.7 | 26 to 29%; 22 to 22% |

`canopy hunt --threats faint_repeater repeater --size 700 --steps 2`, from seed 52000, then found no violation or false claim in 10 scenarios with 42,318 covered fixes. Under 1% of their seconds had a bound within 250 m, so that says little.

The gain is small, and only the train's is beyond the noise. In a quarter of `corridor`'s seconds a device has too few places to test, but it then also has no more peers than may be wrong.

**Two corrections to the weights.** The figures above predate them. Where echoes scatter all places alike, a light place adds little to the sums, yet the odds counted it whole. It now counts by its weight.
That alone cost availability, since half of every group was weighed down. So only places over twice as vague as the median are.

| Odds of step 4 | Epochs in which one antenna passes, with echoes of 22 m | Availability of 25 devices at 13 to 17 dB-Hz with GPS, seeds 11 to 22 |
|---|---|---|
| Equal weights | Not measured | 97.0%; 96.8% at commit 08e03ce5 |
| The vaguer half is lighter, and counts whole | 1.35%, where the test allows 0.5% | Not measured |
| It counts by its weights | 0.10% | 94.3% |
| It counts by Kish's effective number | 0.13% | 96.6% |
| Only far vaguer places are lighter, and count by their weights (chosen) | Under 0.5% | 97.0% |

The worst of those seeds has 86 to 88% by every rule. `WideRepeater.IsNotSuspectedInACrowdThatFades` fails at step 2, which has no weights: in one second of its third seed, five devices have odds of 18.5 to 21.5, and need 21.0 to 23.8.
Of twelve other seeds one falls under that test's 99%, and two do at commit 08e03ce5. Weights do not raise those odds enough, and a lower threshold would spend more than the risk.
A bisection ends at 29c47d99, "Scan every place at a partial find's carrier, and hold a sweep's middle still". That changes the cold search, and the run's noise from its first fix on. One of the twelve seeds fails before it, and one after.
At e5252fe1 none of the twelve fails, but the test's first and third seeds do. [The cause](../bugs/levels-that-lag-a-fade.md) was found later.

**Not won back: the fifteen faint devices.** Their places have deviations of 43 m in a hall of 120 m. Over 41 sampled epochs, all their places together gave odds of 4 to 21 with equal weights, 5 to 28 by their variances, and 7 to 46 with those variances taken as known, where about 22 are needed.
So the best of those tests would pass in about half of the seconds, with bounds of 165 m and so no good fix. A sum of their grids holds little more than their weighted places. And a place that vague is its aim plus noise, unless its power shows that the signal is there, which one such grid cannot.
The aim comes from the layout, so the test would need a new guard, and a long hunt. It was not built. `skylight` would gain more from it: its odds go from 5-28 to 27-41.

**Not won back: the passer-by.** By beacons, ten witnesses of 4 s all go unheard with a chance of up to 1e-2. Nine that go unheard beside one that is heard are no rarer, so nothing that the passer-by sends can exclude them.

## What was searched

| Search | Scenarios | Covered fixes | Violations and false claims |
|---|---|---|---|
| `canopy sweep --near` the riders' scenario, seeds from 41000 | 40 | 7,428 | 0 |
| `canopy hunt --threats faint_repeater --size 600`, seeds from 35000, 36000 and 37000 | 83 | 27,536 | 0 |
| `canopy hunt --threats repeater --size 600 --steps 1`, seeds from 38000 | 18 | 7,558 | 0 |
| A near repeater over 35 to 55% of a crowd, with a fifth of liars or bad ranges and often lost grids | 21, of which 12 were covered | | 0 |

That is little, and each ran on the design as it then stood, so none has the last rule for the places by GPS. The one false claim that the test is known to have made came from a regression, in the epochs after a repeater began over a tower of strong devices.
Side peaks in those epochs are where to look first.

# Two reflections made the own signal confirm a lying pool

**Found by:** the tester `skeptic`, a model.

**How it showed:** A sound device heard only 11 of its 57 neighbours, all under a liar. On real daemons, 11 of 25 covered fixes were outside their bounds, by 101 m against 59 m. Without the reflections none was.

**Cause:** The check of a pool summed the own power over all satellites, and never left out those that the envelope allows to be wrong. It also took the pool's height on trust.

**Fix:** Whatever narrows a bound now does without the one or two satellites that speak most for the pool. What can only object to the pool still uses all.

| Use of the own signal | Now |
|---|---|
| Which places fit | Each place is compared with the best without the two that speak most against it |
| Whether the signal shows | Each half of the sky must show it without its two strongest. The high and the low half count too |
| Whether the device has left | Each way drops two satellites in each epoch, so they may be others every second |
| Where a peak is expected | At the pool's solution. The pool's own peaks may be wrong on two further satellites |
| A strong satellite | It is weighed down in its own epoch, before it enters a memory |
| The height | It is searched and bounded. The bound adds how far the pool's height has moved since |

**Test:** `unheard/reflections_confirm_a_lying_pool`, which had 14 wrong fixes, `unheard/faint_reflections…` and `OwnPowerTest.*`. The world's liars move no height, so only the last has such cases.
The tester's four scenarios have no wrong fix. Of 100 random ones like them, two broke a bound before and none does now.

**Cost:** These are virtual runs on correlator outputs. Rates are good fixes from 30 s on, in runs of 40 or 45 s.

| | Before | After |
|---|---|---|
| `life/station`, seeds 23 and 24 | 98.5, 97.2% | 96.9, 96.7% |
| `life/weak-start`, the same | 74, 82% | 51, 66% |
| Median bound of five faint devices among eleven at 25 dB-Hz: at 12 and 10 dB-Hz | 62, 85 m | 70, 103 m |
| At 8 and 6 dB-Hz | 110, 136 m | 178 m, 10 km |

The test for departures costs nearly all of that. About ten satellites carry most of the weight, and two that are chosen afresh in each epoch take three deviations from their sum.

**What was tried:**

| Step | `life/station`, seeds 21 and 22 (99, 90% before) | Median bound at 8 dB-Hz |
|---|---|---|
| Leaving the satellites out, and nothing else | 88, 88% | |
| Finer cells for the ways that have stopped | No change in the reach. Not kept | |
| One common level, fitted again without those satellites | Little change. Not kept | |
| Each satellite fades by itself. A satellite in a fade had counted heavily for a ride | 97.5, 99% | 309 m |
| The ways are tested at half of the mean level, which is about what the rest have | | 178 m, and 207 m at 0.7 |

One set of wrong satellites for a way's whole life would cost less. It was not built, since the envelope lets them change.

**What is left:** The check is still at about three deviations. It tries each ring of places at one height, and each height at one place: those that all satellites together can least tell from the best.

# The ionosphere's all-clear

Figures are from correlator outputs in virtual time, unless they say otherwise. A tenth of the devices get statements directly.

## The problem

The storm's hypothesis set the bound in `concrete`, in `abyss` and with GPS alone, and most vertical bounds. Outputs hid that, because every level beside wrong peers was named for those peers.
The hypothesis was also too small: `open/storm_that_looks_calm` breaks its bounds, and [no device can see that storm](../bugs/storm-behind-a-reflection.md). A receiver at a known place can.

## What a statement says

The plan was one bit: the ionosphere is within the calm model. But the calm model is loose in the tropics, where four of its deviations are 2 m a degree, and a warning needs numbers anyway.
So every statement carries the measured plane with its errors, and the bit only says whether the plane replaces the old hypotheses or stands beside them.

| Choice | Why |
|---|---|
| The plane is the whole delay, and not the model's error | A device may have other Klobuchar terms than the roof, or none. |
| One second's ranges, with no memory | A mean over 8 s is 3.5 s older. On paper that costs three systems as much as it gains. |
| The fit is the bound's own, with the plane's gradient in place of the direction | It gives every subset without two satellites for nothing. Its subsets lack the covariance of level and slope, so the variances are doubled. |
| Any satellite that is left out turns an all-clear into a warning | No delay is negative, so a steep storm with a low level shows only on the two lowest satellites of one side. They look like reflections. |
| The rise is twice that of a storm from calm | One that goes from -5 to 5 m a degree in 600 s is calm halfway. |
| The region must hold the assistance's whole doubt | That is the one level which holds without the statement and under any signal, and it needs no second pass of the bound. |
| A spoofed time | An old statement passes only with a signal that is as old, and the device then names a wrong epoch anyway. |

## What each allowance costs

I expected the linear allowance for the rise to eat most of the gain, and had a second design ready: keep the calm model, and cover the rise only as a rare hypothesis, at a risk of 2e-4 once a storm has come.
It was not built, because it can gain no more than the row "calm model" below. These rows bound the same 3,011 epochs of `concrete`, on skies 201 to 212, in each way. The statements were 3.3 s old on average.

| Bound | Within 75 m | Median, m |
|---|---|---|
| No statement | 58.1% | 72.3 |
| As built, at the fix's whole risk | 94.6% | 57.7 |
| Without the bias for the roof's wrong satellites | 95.5% | 56.1 |
| With half the rise | 95.1% | 56.9 |
| With three quarters of the roof's deviations | 94.9% | 57.0 |
| Without the bend | 94.7% | 57.6 |
| The calm model and no storm, as the prototype had it | 95.8% | 56.7 |
| A statement that claims no error at all | 96.6% | 53.4 |

So safety costs two points. What is left is the pool without its worst fifth, and rides.

## The targets

No run had a violation or a false claim. They are of commit 99b75df4.

| Case | Skies | Target | Measured |
|---|---|---|---|
| `concrete`, good fixes | 1 to 16 | 95% | 88.7%, and 68% on the worst sky. Skies 201 to 212 gave 94.6% over 70 s on an earlier commit |
| `station`, vertical bound, over 60 s | 1 to 16 | 70 m | 74.9 m |
| `abyss`, good fixes from 45 to 65 s | 1 to 4 | 85% | 73.9%. A ride sets nearly all the wider bounds, and with accelerometers it is 92.8% |

A statement has 57 bytes of content. Passing one on every 2 s cost each of 16 devices 7.2 kbit/s. That run took 3.1 s of CPU without statements, and 3.4 s with them and the simulated roof.

## Storms that rise

`storm_bench 20000` draws a storm at any phase between two extremes, a statement up to 30 s old, and in half of the skies reflections at the device and often at the roof. Of 160,000 skies, 57 break a bound without the statement, by up to 1.44 times,
all with GPS alone. With it none does, and the worst error is 0.70 of its bound. The bench does not show that the allowances are needed: in 40,000 skies none breaks without the rise (0.82) or without the bend (0.76), because the other margins hide them.

Whole runs had four strong devices and a reflection, under a storm that rose in 600 s to 50 m and 7.1 m a degree. There were six skies for each row, and no bound or claim broke in 61,000 fixes.

| | Median error, m | 95%, m | Median bound, m | Bound within 250 m |
|---|---|---|---|---|
| Three systems | 56.0 | 93.4 | 162 | 86% |
| Three systems, with statements | 4.6 | 10.3 | 148 | 81% |
| GPS | 60.3 | 107.5 | 658 | 43% |
| GPS, with statements | 10.5 | 22.9 | 642 | 44% |

The envelope covers every storm where there is no all-clear, so the known issue stays for those networks. The searches therefore draw no more than 3.7 m a degree there.
The hunt ran only 28 scenarios with the threats `storm` and `all_clear`. None failed, and the worst error was 0.60 of its bound.

## Wrong guesses

| Guess | What happened |
|---|---|
| A strong range is good to 1.5 m | Pilots are good to 1.2 m. GPS has 2.9 m with tails to 15 m, on samples too, and a tenth of the statements were false warnings. A roof with GPS alone now knows a slope too vaguely for most all-clears. A mean over epochs might mend that. |
| The fix need not move, since the bound allows for the plane | The first hunt had errors of 62 m at a confidence of 0.6, under statements that described the storm. The fix now moves horizontally by what stands two deviations out of a statement. The height does not, since the barometer's bias is learnt from the signal's. |
| The simulated roof can start with the run | In `storm_that_a_roof_measures` the crowd had its first fixes a second before the first statement, and nine sound bounds broke. The roof now starts 20 s earlier, as a fixed one would have. A real device that has no statement yet is still exposed. |
| The fit shows any survey that is wrong by more than a few metres | A tester, a model, gave a height 20 m too great and got all-clears throughout. One second's ranges give the height to 8 m beside a free level, and the place to 1.4 m. An all-clear now also needs a level that is usual, and a place that fits. In the tropics such a height can still pass. |
| An all-clear is never worse than none | In a mild venue one that is 20 s old gives the plain horizontal bound, and one of 30 s gave 4 m more. A device now ignores one that leaves more open than the storm's hypothesis. |

Under a warning the bound still covers the plain hypotheses too, so a large storm leaves few good fixes although their errors are small. Dropping those, and fitting the bend, is the next thing to try.

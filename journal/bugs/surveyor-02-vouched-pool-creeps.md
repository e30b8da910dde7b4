# A vouched pool crept to a spoofed device's signal

**Found by:** the tester `surveyor`, a model.

**How it showed:** A train witnessed a device under a liar of 70 m. After it had gone, the other eleven were led to the same offset by 3.5 m a second. Fixes broke their bounds by up to 1.7 times, on real daemons too.

**Cause:** It came with [the credit for a platform](../../docs/derivations.md#the-census). That supposed that the own signal holds the pool in its place, even where the crowd had shown that signal to lie elsewhere.

**Fix:** A crowd that finds the own signal further from the pool than half of either's level takes back all that it has vouched.

**Test:** `PassingTrain.VouchesForNoPoolThatCanCreep…`. The tester's scenario went from 27 violations to none.

**Cost:** Such a device has no credit after that crowd. So has a sound one whose own place strays that far in the crowd's last second.

**The eleven themselves** crept with their own signals after their last witness had gone, and left their bounds by up to 2.4 times. The envelope does not cover them, but no sound platform steps without a Doppler shift.
The track took a quarter of each stray, and so followed any creep of under 7 m a second. Its corrections now add up from the last crowd on, less a drift of 0.1 m a second, and 30 m end the credit.
The tests are `PassingTrain.LeavesNoPlatformThatCanBeLedOff…`, which was an expected failure, and `VouchedPool.EndsOnceSmallStepsAddUp`.
With a drift of 0.3 m a second, that sum had a median of 0.3 m and a maximum of 17 m on three sound platforms of 14. A drift that did not grow with the speed ended the credit in the test of a long ride.

**What is left:** A creep near the drift passes: `VouchedPool.OpenEnds…`. Without any drift, a sound platform would lose its credit in the end. No twin was built, since a ride that slow still shifts the carriers by 0.5 Hz.

**Siblings:** A model that read the fix named these. ad10dfce mends the first three.

| Sibling | Shown by | Fix |
|---|---|---|
| An epoch without an own place vouches again | A fade of the victim as the train goes: 70 m off with a bound of 46 m | The disagreement is remembered, and a crowd vouches only while the own signal confirms the pool |
| A move after the crowd has gone is not compared | A unit test only | Three such findings in a row end the credit |
| The height is not compared | A unit test only | It is |
| Peers creep away from a faint sound device | At 6 dB-Hz and 10 m a second: 78 m off with a bound of 66 m | [`Departures`](a-confirmation-outlived-its-evidence.md) |

## The slowest creep

c0dafdcc mends what was left. No drift is forgiven, and the whole creep is added to the crowd's level in place of ending the credit. A later crowd resets the creep only if its own level is taken. Before, any crowd did, however vague.
The tests are `VouchedPool.WidensOnce…` and `VouchedPool.CountsItsCreep…`.

A sound platform of 14 creeps too, by 18 m on average and by up to 60 m in ten minutes. These are its bounds within 75 m after one train, on seed 31:

| Rule | Minutes 2 to 4 | Minutes 6 to 11 | A creep of 3.5 m a second |
|---|---|---|---|
| Forgive 0.1 m a second, and end at 30 m | 80% | 71% | Holds |
| Forgive nothing, and end at 30 m | 80% | 47% | Not run |
| Add the creep beyond 30 m | 80% | 70% | 14 wrong fixes |
| Add the creep beyond 15 m | Not run | Not run | Wrong fixes |
| Add all of it, as now | 78% | 54% | Holds |

The crowd's narrowest level can be 25 m, which leaves no room for an allowance. A station that no train has left needs no credit, and loses nothing.

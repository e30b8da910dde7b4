# A vouched pool crept to a spoofed device's signal

**Found by:** the tester `surveyor`, a model.

**How it showed:** A train witnessed a device under a liar of 70 m. After it had gone, the other eleven were led to the same offset by 3.5 m a second. Fixes broke their bounds by up to 1.7 times, on real daemons too.

**Cause:** It came with [the credit for a platform](../../docs/derivations.md#the-census). That supposed that the own signal holds the pool in its place, even where the crowd had shown that signal to lie elsewhere.

**Fix:** A crowd that finds the own signal further from the pool than half of either's level takes back all that it has vouched.

**Test:** `PassingTrain.VouchesForNoPoolThatCanCreep…`. The tester's scenario went from 27 violations to none.

**Cost:** Such a device has no credit after that crowd. So has a sound one whose own place strays that far in the crowd's last second.

**What is left:** The eleven themselves creep with their own signals after their last witness has gone, and leave their bounds by up to 2.4 times. The envelope does not cover them. The test was first a regression file, where the older rule counts them, and it failed for that. They have no committed twin.

`PassingTrain.Open…SmallSteps` shows it.

**Siblings:** A model that read the fix named these. ad10dfce mends the first three.

| Sibling | Shown by | Fix |
|---|---|---|
| An epoch without an own place vouches again | A fade of the victim as the train goes: 70 m off with a bound of 46 m | The disagreement is remembered, and a crowd vouches only while the own signal confirms the pool |
| A move after the crowd has gone is not compared | A unit test only | Three such findings in a row end the credit |
| The height is not compared | A unit test only | It is |
| Peers creep away from a faint sound device | At 6 dB-Hz and 10 m a second: 78 m off with a bound of 66 m | [`Departures`](a-confirmation-outlived-its-evidence.md) |

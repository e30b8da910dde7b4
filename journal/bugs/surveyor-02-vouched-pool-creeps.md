# A vouched pool crept to a spoofed device's signal

**Found by:** the tester `surveyor`, a model.

**How it showed:** A train witnessed a device under a liar of 70 m. After it had gone, the other eleven were led to the same offset by 3.5 m a second. Fixes broke their bounds by up to 1.7 times, on real daemons too.

**Cause:** It came with [the credit for a platform](../../docs/derivations.md#the-census). That supposed that the own signal holds the pool in its place, even where the crowd had shown that signal to lie elsewhere.

**Fix:** A crowd that finds the own signal further from the pool than half of either's level takes back all that it has vouched.

**Test:** `PassingTrain.VouchesForNoPoolThatCanCreep…`. The tester's scenario went from 27 violations to none.

**Cost:** Such a device has no credit after that crowd. So has a sound one whose own place strays that far in the crowd's last second.

**What is left:** The eleven themselves creep with their own signals after their last witness has gone, and leave their bounds by up to 2.4 times. The envelope does not cover them. The test was first a regression file, where the older rule counts them, and it failed for that. They have no committed twin.

**Leads:** A model that read the fix named three siblings, of which none has been run. An epoch without an own place vouches again, since the disagreement is not remembered. A move after the crowd has gone is not compared. Nor is the height.

# An abrupt stop ended a lone device's fixes

**Found by:** the tester `record`, a model.

**How it showed:** After a ride at 35 m/s that stopped at once, up to 8 of 16 daemons found the signal again and refused it for good.

**Cause:** The track ran on through the stop. The first sighting was too vague to show that, but ended the loss, so the next sharp one
seemed to leap.

**Fix:** Each place of the track keeps the rides that may have passed since it was taken, and a vague sighting shows none of them. Outside
a crowd no refusal lasts.

**Test:** `OwnSignalTest.AVagueSightingAfterAnAbruptStopMakesNoLeapOfTheSharpOnes`.

**Cost:** Not measured.

**What failed:** Nothing was tried and dropped.

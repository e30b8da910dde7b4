# The last barometer reading was used for good

**Found by:** the tester `outputs`, a model.

**How it showed:** A walker went down two floors after its barometer had stopped. All 21 heights there were 8 m off, against a stated 2.4 m.

**Cause:** The survey kept the height and the venue's reference without their time. It also sent that height to the peers, and the search aimed at it.

**Fix:** A reading lasts 3 s, in the survey and in the navigator. A barometer that returns is not compared with its reading from before the gap.

**Test:** `Survey.ABarometerThatStopsLeavesNoHeight`.

**Cost:** A barometer that reads less often than every 3 s is used only part of the time. The manual asks for one reading a second.

**What failed:** Nothing was tried and dropped.

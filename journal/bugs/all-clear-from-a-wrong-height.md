# A roof that was surveyed 20 m too low signed an all-clear

**Found by:** a tester, a model, on real daemons. `SurveyedDaemon.SignsWarningsIfItsHeightIsOffByTheGeoid` then failed once, under the sanitizers.

**Cause:** that error passes for a level of 3.2 to 3.9 deviations in nine epochs that we read, and the limit was 3.1. So noise let single epochs through, and the test depended on which came first.

**Fix:** the limit is 2.5. A right survey gave at most 0.6 in that recording. By the model of a calm sky, 1.2% of days now get warnings in place of all-clears, where 0.2% did.
Of 16 hand-started daemons with that height, 10 signed an all-clear before the change, and none after it.

## Smaller errors came out of every bound's margin

**How it showed:** A height that was up to 15 m off, or 30 m in the tropics, still gave all-clears. Their level was off by half of that, at a stated deviation of a metre or two.

**Cause:** The statement's errors took the survey for exact. No threshold can mend that, since one second's ranges give the height only to 8 m.

**Fix:** An all-clear no longer depends on the surveyed height. The measured level only rules out a storm, and the statement has the model's level and deviation.
Its slopes also allow for the move across that the ranges measure, and for that measure's error. Devices ignore a statement only for vague slopes.

**Test:** `SurveyedReceiver.AnAllClearDoesNotDepend…` and `SurveyedReceiver.EveryAllClearHolds…`.

**Cost:** `concrete` with an all-clear, on skies 201 to 204 from 24 to 36 s, fell from 92.9 to 89.1% good fixes. Its median bounds grew from 59 and 121 m to 63 and 129 m, and its median error from 4.4 to 5.1 m.

**Not built:** A fit with a free height leaves, on paper, as much of the level open as a storm. A mean of the move over minutes would win back most of the 4 m.

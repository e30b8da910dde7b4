# A roof that was surveyed 20 m too low signed an all-clear

**Found by:** a tester, a model, on real daemons. `SurveyedDaemon.SignsWarningsIfItsHeightIsOffByTheGeoid` then failed once, under the sanitizers.

**Cause:** that error passes for a level of 3.2 to 3.9 deviations in nine epochs that we read, and the limit was 3.1. So noise let single epochs through, and the test depended on which came first.

**Fix:** the limit is 2.5. A right survey gave at most 0.6 in that recording. By the model of a calm sky, 1.2% of days now get warnings in place of all-clears, where 0.2% did.
Of 16 hand-started daemons with that height, 10 signed an all-clear before the change, and none after it.

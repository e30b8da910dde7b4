# `canopy pool` called true distances in a tower wrong

**Found by:** the tester `warden`, a model.

**How it showed:** Six receivers on 24 floors had all their distances right, and no `up_m`. On three seeds of three `pool` blamed the survey, once as feet, and left it out.

**Cause:** Without both heights the check took the rise between two antennas for 0. It then held a straight distance against the horizontal one of the signals.

**Fix:** Such a distance may span the difference of the two solo heights, and 3.5 deviations more. The test for a wrong scale allows 1.5, since it needs several pairs.

**Test:** `SurveyCheck.TakesStraightDistancesInATower…`, which fails without the fix. `…NamesFeetOnALevelSite…` shows that feet are still named. The tester's case now exits with 0, and pools 257 of its 343 fixes, against 340 with `up_m`.

**Cost:** Without `up_m`, a distance that is too long must be more so to be named. A receiver that has no solo fix is still taken to stand level with the others.

**What failed:** On paper, refuting a distance only as too short would never have named feet again.

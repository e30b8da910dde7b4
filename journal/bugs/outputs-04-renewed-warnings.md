# A renewed navigation file of warnings was ignored

**Found by:** the tester `outputs`, a model. It had been suspected before.

**How it showed:** A new file marked all satellites unhealthy but three. The daemon called it stale, and 18 of 18 fixes came from
the unhealthy ones.

**Cause:** The check of coverage threw before any record was handed over.

**Fix:** The warnings of such a file are added to the records in force; see `device-08`.

**Test:** `Assistant.FollowsTheNavigationFileThroughAStaleAndABrokenOne`.

**Cost:** None.

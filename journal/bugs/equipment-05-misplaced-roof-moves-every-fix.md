# A roof signed its wrong survey as a storm

**Found by:** the tester `equipment`, a model.

**How it showed:** With a slip of 0.001 degrees in `--surveyed`, the roof signed 15.9 m a degree under a calm sky. Riders erred by 165 m, where they had 3 m. The roof's status had no problem.

**Cause:** A shown move of the antenna only turned an all-clear into a warning, and devices apply a warning's plane.

**Fix:** The roof signs nothing if a moved antenna explains its ranges without a storm, or if its plane is steeper than any storm. Its status then has `not_signing`.

**Test:** `SurveyedReceiver.SignsNothingFromAPlaceThatIsSurveyedWrongly`, `SurveyedDaemon.SaysHowFar…`.

**Cost:** Devices then have the wider bounds of a missing statement.

**What failed:** A height that is up to 15 m off still passes for a level of the ionosphere, since one second's ranges tell the two apart only to 8 m. [An all-clear now holds in spite of it](all-clear-from-a-wrong-height.md).

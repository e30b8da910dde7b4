# A height slip that passed the check broke the vertical bound

**Found by:** the tester `edges`, a model.

**How it showed:** At 15 to 20 dB-Hz, a slip of 68 m passed the check of `files-01`. Four of that receiver's 44 fixes were outside
the bound, the worst 79 m against 68 m.

**Cause:** The bound still took a height that had passed as right to a metre. The check had verified it only to several deviations
of a solo height.

**Fix:** Each surveyed receiver gets the doubt that the check leaves: its misfit plus 5.33 deviations, or its `position_limit_m`
if it is too weak to check. A pooled fix adds that to its vertical bound. The same is not yet done in the plane.

**Test:** `HeightCheck.ASlipThatPassesIsWithinTheDoubtThatItLeaves`, and `SurveyedSite.AHeightThatIsInDoubtWidensOnlyAPoolsBound`.

**Cost:** At that site the slipped receiver's vertical bound is 246 m, where it was 68 m. Horizontal bounds do not change.

**What failed:** The first fix only chose a threshold near the bound. No threshold can serve, since the height that it tests errs
too.

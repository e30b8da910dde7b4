# An infinite limit on the time made the metrics invalid

**Found by:** the tester `socket`, a model.

**How it showed:** The page had `canopy_time_error_seconds null`.

**Cause:** The middle of an infinite interval is no number.

**Fix:** The figure is left out then.

**Test:** `Status.AnErrorOfTheTimeThatIsNoNumberIsLeftOut`.

**Cost:** None.

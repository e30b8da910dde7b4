# Exports wrote zeros for what a line lacked

**Found by:** The testers `clients` and `files`, both models.

**How it showed:** Exports of the lines of `canopy solve` had pseudoranges of 0.000, errors of 0.00 m, satellites on the horizon,
and a velocity of zero.

**Cause:** The reader took an absent member for zero, and the writers printed that as a measurement.

**Fix:** Each writer leaves out what is not stated: a range, a direction, the expected errors or the velocity. Without directions,
the dilutions come from the bounds alone. RINEX refuses a line that has no ranges. That `solve` left these out is a separate fix.

**Test:** `Export.WhatALineLacksIsNotWrittenAsZero` and `Nmea.DirectionsAndErrorsThatAreNotStatedAreLeftOut`.

**Cost:** Lines from an earlier `solve` can no longer be exported as RINEX, which held no ranges anyway.

# A file without ionosphere terms was taken for a quiet sky

**Found by:** the tester `reader`, a model.

**How it showed:** At Dakar in the afternoon, with a file that lacks the terms, heights were 11 to 19 m off, and the stated error fell.

**Cause:** Absent terms are zero, which gives the night's 1.5 m. The allowance was 30% of the modelled delay, so it shrank when nothing was corrected.

**Fix:** Where the terms are zero, the allowance is 80% of an active day's delay at that hour and latitude. The slopes follow that delay too.

**Test:** `IonosphereErrors.AbsentTermsAreNotTakenForAQuietSky`.

**Cost:** Such a file gives a wider `height95_m` and wider bounds by day, also at solar minimum. That was not measured over skies.

**What failed:** Correcting by typical terms was not taken. It would halve the error near solar maximum, and make one near the minimum.

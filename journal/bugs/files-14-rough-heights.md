# A receiver's rough height was added to its surveyed one

**Found by:** the tester `files`, a model.

**How it showed:** With a `position` for each receiver, 19% of heights were beyond `height95_m`, against none with one position
for all.

**Cause:** The trial's barometer read the receiver's own rough height plus `up_m`.

**Fix:** Every `up_m` counts from one height of the trial.

**Test:** `TrialFile.HeightsCountFromOneOriginWhateverEachRoughPosition`.

**Cost:** None.

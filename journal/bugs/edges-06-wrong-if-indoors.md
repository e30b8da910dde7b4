# A wrong IF goes unseen on weak signals

**Found by:** the tester `edges`, a model.

**How it showed:** At 28 to 32 dB-Hz, `pool` gave fixes up to 307 m off, within their bounds, and blamed a sound survey.

**Cause:** The check of `files-15` sees only what 60 ms show, and the wrong IF costs 10 dB. `canopyd` has no such check.

**Fix:** None yet. The device's own GPS slices span two chips, so their sums could show the twin peaks for both programs.

**Test:** `Pooling.OpenAnIfThatIsWrongIsNamedIndoorsToo`, an expected failure.

**What failed:** Nothing has been tried.

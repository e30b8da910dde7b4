# A disk that turned slow cost 15 fixes in a row

**Found by:** the tester `upkeep`, a model.

**How it showed:** Behind a radio at default settings, syncs of 300 ms gave `log_failing` for 14 or 15 epochs.

**Cause:** A sync was timed only until the fusion. With the default lead that is 20 ms after the part ends, so the estimate grew
by 20 ms an epoch.

**Fix:** A sync that outlasts its epoch is timed to its end.

**Test:** `GridWriter.TimesASyncThatOutlastsItsEpochToItsEnd`.

**Cost:** One long sync shortens the parts of the next three epochs by its whole length. Two fixes are still lost, since the next
epoch is planned before the sync returns.

**Tried:** Nothing else was tried.

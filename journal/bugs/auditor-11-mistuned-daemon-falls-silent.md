# A daemon whose oscillator was over 620 ppm off gave no line

**Found by:** the tester `auditor`, a model.

**How it showed:** After seven steps of -100 ppm, its client wrote `silent` for every epoch.

**Cause:** The device opened no epoch while no correlator could follow its oscillator.

**Fix:** It opens each epoch as one whose window it has missed, so it correlates nothing, and answers `no_assistance`.

**Test:** `OwnLines.ADeviceWhoseOscillatorNoCorrelatorFollowsStillAnswersEachEpoch`.

**Cost:** None. Such a device still has no fix.

# The status denied a fix that the device had from its peers

**Found by:** The tester `clients`, a model.

**How it showed:** A device with a silent radio gave pooled fixes, while its status said `no_samples` and exited with 1. The other
way round, `has_fix` stayed 1 for 2.5 s after the last output.

**Cause:** The silent radio was tested before the latest output, and the output's age was held against a constant. The totals of
fixes came from the device, which does not know when the daemon turns a fix into `missed`.

**Fix:** A fix stands until the next epoch's deadline, whatever the radio does. The silent radio is the problem `no_samples`. The
totals are counted where the lines leave.

**Test:** `Status.FixFromPeersStandsBesideASilentRadioUntilTheNextDeadline`.

**Cost:** One more series of `canopy_problem`.

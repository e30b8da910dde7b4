# `solve` blamed lost samples for a wrong IF

**Found by:** a model that read public reports.

**How it showed:** With an IF that was off by 1.023 MHz, `solve` said "the front end lost samples" under half of the skies. `acquire` made the opposite mistake for a loss of one chip.

**Cause:** Both faults give each satellite two peaks. The test for a loss compares the snapshot's first and last third, and each third finds either twin at random. Two satellites that
changed twins in the same direction passed for a jump.

**Fix:** A loss lies in one end at most, so twins in both ends mean a wrong IF. Both commands ask that one question.

**Test:** `SnapshotCommands.AWrongIfIsNeverTakenForLostSamples` and `SnapshotCommands.ALossOfOneChipIsNotTakenForAWrongIf`.

**Cost:** Three more correlations for each tested satellite in each end, only where the whole snapshot has twins.

**Rejected:** Testing for twins first would blame the IF for every loss of about one chip.

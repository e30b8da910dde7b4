# A disk whose syncs hang gave no problem in the status

**Found by:** the tester `ledger`, a model.

**How it showed:** The device published no grid, and its `problems` were empty.

**Cause:** Only a sync that had returned could count as failed.

**Fix:** One that has lasted 2 s gives `log_failing`.

**Test:** `LiveDaemon.NamesADiskWhoseSyncsHang`.

**Cost:** A process that was paused inside a sync may say so for a moment.

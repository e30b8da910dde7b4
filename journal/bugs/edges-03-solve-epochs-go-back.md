# `solve`'s epochs went back with short intervals

**Found by:** the tester `edges`, a model. The fix of `files-04` caused it.

**How it showed:** With `--every 0.05`, epochs ran n, n+1, n, n+1 once a second.

**Cause:** The next epoch was taken from 0.4 s on, so that snapshots at the half second would not waver. The following snapshot
then fell back to the nearest second.

**Fix:** The last epoch is kept while its end is within 0.6 s.

**Test:** `SnapshotCommands.EpochsNeverGoBack`.

**Cost:** None.

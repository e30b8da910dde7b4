# A restored backup made the daemon delete its newest grids

**Found by:** the tester `upkeep`, a model.

**How it showed:** Last week's segments had higher numbers than today's, and all 21 grids of the last 40 s were removed.

**Cause:** A segment's number was taken for its age.

**Fix:** A segment stays if it is among the last 1,800 epochs by number or by time.

**Test:** `Damage.ARestoredBackupWithHigherNumbersDoesNotEvictNewerGrids`.

**Cost:** After a restore or a wrong clock, the log may be twice its usual size.

**Tried:** The stored state still comes from the highest number, so a restore is an old disk to the monitor. Choosing it by time
would pin a stale state for good after one clock that ran ahead.

# An urgent state made the next grid late on a slow disk

**Found by:** `SlowCpu.ABriefLackOfItCostsDevicesWithSlowDisksNoLaterFix`.

**How it showed:** With syncs of 750 ms, devices had 37 to 39 fixes in 48 epochs, and `log_failing` in runs of three.

**Cause:** The state got a sync of its own just after the answer, and the next grid waited behind it.

**Fix:** On a disk whose syncs take 0.2 s or more, the state shares the next grid's sync, as other states do.

**Test:** That one, unchanged.

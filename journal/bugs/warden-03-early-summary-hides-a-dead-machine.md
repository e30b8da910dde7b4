# A summary from the middle of a run hid a machine that then died

**Found by:** the tester `warden`, a model.

**How it showed:** A machine died at 8 s of 30, and its last summary was from before that. The merge with a finished machine
exited 0, with three quarters of its run unchecked.

**Cause:** An unfinished machine was spared if its folder had been locked when the summary was made, however long ago that was.

**Fix:** Beside a finished machine it is spared only if its records reach to within 5 s of the end.

**Test:** `Machines.OneThatDiedForGoodFailsTheCheckEvenIfItsRecordsAreThere`.

**Cost:** A machine that dies in the last 5 s, just after a summary, is still named only as stopping early.

**What failed:** Nothing else was tried.

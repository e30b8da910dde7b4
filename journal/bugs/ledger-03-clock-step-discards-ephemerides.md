# A step of the wall clock by hours discarded valid ephemerides

**Found by:** the tester `ledger`, a model.

**How it showed:** Ten seconds after a step of 10 h, a fixing device said `no_ephemeris` for good.

**Cause:** The front end passes on only the records near the wall clock's time. The status judged their life by that clock too.

**Fix:** The daemon tells both the time of its last output, counted on. If that is far from the wall clock's, the device gets the records near each.

**Test:** `Assistant.KeepsTheRecordsOfTheSignalsTimeWhereverTheWallClockSteps`.

**Cost:** None while the clock is right.

**What failed:** Going by the signal's time alone was set aside on paper. A paused virtual machine stops the clock that counts it on, and the device would then never get the records that it needs to notice.

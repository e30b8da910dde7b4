# A backlog at a restart ended the daemon again and again

**Found by:** the tester `ledger`, a model.

**How it showed:** A driver buffered 2 s while the daemon was down, and delivered at 1.25 times the rate. The daemon exited 6 s after each start.

**Cause:** The same rule as in [apps-02](apps-02-samples-that-catch-up-end-the-daemon.md). Each time down filled the backlog again.

**Fix:** The same account.

**Test:** `ArrivalClock.BacklogAtTheStartMayDrainAtAnyPace`. The older `WrongRateOrARecordingIsRefused` asked for an exit after 10 s at 1.17 times the rate. Those are the very arrivals of a backlog of 1.5 s, so it now runs until the gain passes 5 s.

**Cost:** As there.

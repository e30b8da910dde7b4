# A signal that was ahead leaves samples_late through a restart (open)

**Found by:** the tester `laggard`, a model.

**How it showed:** After fixes on a signal 3 s ahead, a daemon that was restarted under the true sky gave only `samples_late`.

**Cause:** It came with [the fix of ledger-07](ledger-07-stale-fixes-behind-a-backlog.md). The true signal is then 3 s later than the record, exactly as a backlog of 3 s is.

**Fix:** A record is dropped if the samples are over 5 s later, unless [the assistance speaks for it](ferryman-04-restart-behind-a-long-backlog.md). Under that, the refusal stays, since its twin gives stale fixes.

**Test:** `Keeping.SamplesThatWaitedThroughARestart…` has both cases.

**Cost:** Up to 2,000 s without fixes for each second of lead, unless `deadline.txt` is deleted.

**With a time service** the twins differ. A record that is earlier than both the signal and [a synchronised clock](open-samples-late-from-the-start.md) is dropped at once: `Keeping.ASynchronisedClockEndsTheRefusal…`.

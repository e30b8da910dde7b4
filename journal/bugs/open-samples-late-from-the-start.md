# Samples that were late from before the first fix passed as timely (open without a time service)

**Found by:** the tester `ledger`, a model, as what was left of its find 07.

**How it showed:** Behind a steady backlog from the start of a boot, every deadline was late by the backlog.

**Cause:** Late samples and a fast wall clock have the same inputs, so the wall clock was no evidence.

**Fix:** The kernel knows whether a time service keeps the clock, and how well. `SynchronisedClock` reads that, and `TimeKeeper` refuses samples that are later than such a clock allows. After a suspend the clock counts only once the service has corrected it.

**Test:** `Keeping.ASynchronisedClock…`, `SynchronisedClock.…` and `LiveHosts.StateNoLateDeadlineForSamplesThatAreLateFromTheStart…`. `Keeping.Open…` is the case without a service. No real time service was run.

**Cost:** A time server that is ahead by more than `--time-limit-s`, and by under 5 s, costs its clients their fixes. To believe any wall clock would cost every drifting device the same, and was not built.

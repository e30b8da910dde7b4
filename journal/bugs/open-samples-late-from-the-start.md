# Samples that were late from before the first fix passed as timely (open without a time service)

**Found by:** the tester `ledger`, a model, as what was left of its find 07.

**How it showed:** Behind a steady backlog from the start of a boot, every deadline was late by the backlog.

**Cause:** Late samples and a fast wall clock have the same inputs, so the wall clock was no evidence.

**Fix:** The kernel knows whether a time service keeps the clock, and how well. `SynchronisedClock` reads that, and `TimeKeeper` refuses samples that are later than such a clock allows. After a suspend the clock counts only once the service has corrected it.

**Test:** `Keeping.ASynchronisedClock…`, `SynchronisedClock.…` and `LiveHosts.StateNoLateDeadlineForSamplesThatAreLateFromTheStart…`. `Keeping.OpenSamples…` is the case without a service. No real time service was run.

**Cost:** A time server that is ahead by more than `--time-limit-s`, and by under 5 s, costs its clients their fixes.

## Believing any wall clock, built and undone

Commit ec62292a let the assistance's time stand in for a synchronised clock until the first fix. These are `LiveHost`'s two seeds.

| Case | Before | With it |
|---|---|---|
| Samples 1 s late from the start, under a right clock | Late fixes | No fix, and `samples_late` |
| Prompt samples, under a clock that is 1 s ahead | Fixes | No fix in 40 s, on both seeds |
| Prompt samples, after a suspend that the machine counted too long | Fixes | No fix in 40 s, on one seed |

The last two are sound devices at the defaults, and nothing would end their refusal. So it was undone. `LiveHosts.HaveFixesUnderAWallClock…` is the twin.

**Not tried:** In a crowd the twins differ, since prompt peers' stamps are ahead of the late samples. That would not show a delay that a whole fleet shares, as from one wrong config.

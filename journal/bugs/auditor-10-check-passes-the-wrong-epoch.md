# The checker passed fixes under the next epoch, and lines before their own

**Found by:** the testers `auditor` and `ledger`, both models.

**How it showed:** Twelve fixes that were renamed to the next epoch passed, with a `latency_ms` of about -815. So did a run with 84 `missed` lines that came up to 24 s before their epochs.

**Cause:** `right_epoch` was applied only under a wrong time of the assistance. No rule looked at the time of a `missed`, or at how early a `no_fix` was.

**Fix:** Every fix must come less than a second before its deadline, which no timely fix under a later epoch does. No line may come before its window. The audit has both rules too.

**Test:** `Promises.ATimelyFixUnderTheNextEpoch` and `Promises.AnEpochThatIsGivenUpBeforeItBegins`.

**Cost:** The second rule showed a bug that is [now mended](ledger-02-client-gives-up-future-epochs.md). After an oscillator leapt by 2 s, the client waited out only 0.5 s of the doubt, and wrote `missed` 252 ms before each window began: 70 to 86 lines in the four runs of `leap_then_empty_disk`, and 195 in the audit's `instants.toml` in virtual time.
Eighteen other scenarios with faults of time had no such line.

**What failed:** The tester also offered to fail a fix that comes before the end of its grids. That was not built: a device places those edges by its own time, and one real fix with a true bound came 575 ms early.

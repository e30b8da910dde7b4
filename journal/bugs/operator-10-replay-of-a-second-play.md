# `canopy replay` failed every fix of a recording's second play

**Found by:** the tester `operator`, a model.

**How it showed:** A recording was played twice into one `--audit` file. All 17 fixes of the second play were "not reproduced".

**Cause:** Only the first record of an epoch was read.

**Fix:** Each record of the epoch is tried against the logs, the latest first, and the command says which one they give.

**Test:** `ReplayByHand.FindsThePlayThatTheLogsAreOf`.

**Cost:** A fix that differs is now printed with the error, and not on standard output.

**Tried:** Nothing else was tried.

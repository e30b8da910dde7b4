# A signer whose clock has fallen back exits with 0

**Found by:** the tester `clerk`, a model.

**How it showed:** The signer's clock fell back by an hour, and its navigation file was an hour old. The first run warned, replaced the bulletin and exited with 0. Later runs were silent.
Devices refused those bulletins until the slow clock passed the old date, so a withdrawn floor or anchor stayed in use.

**Cause:** It is the cost of [letting the signer replace a bulletin that is dated ahead](steward-05-signer-blocked-by-its-own-wrong-date.md). Before that change every run exited with 2.
A clock that is slow now leaves the same files as one that was fast in the last run, unless the navigation file has later records of every system.

**Fix:** A clock that a time service keeps is believed. With any other, the signer writes its bulletin, keeps the one that is ahead as `FILE.ahead`, and exits with 1 in every run until that date.
Its message says to delete that file if the clock is right.

**Test:** `Bulletins.ASignerWhoseClockMayHaveFallenBack…`. It takes the branch of the machine that runs it, and was run only on one without a time service.

**Cost:** After a run on a fast clock, a signer without a time service fails until someone deletes the file. A script that publishes only after a success then waits too.

**Not taken:** Exiting with 1 without keeping the file marks only the first run. Signing under both dates would serve devices in either case, but a date that is a year ahead would be signed again for a year.

# A signer whose clock has fallen back exits with 0

**Open.**

**Found by:** the tester `clerk`, a model.

**How it showed:** The signer's clock fell back by an hour, and its navigation file was an hour old. The first run warned, replaced the bulletin and exited with 0. Later runs were silent.
Devices refused those bulletins until the slow clock passed the old date, so a withdrawn floor or anchor stayed in use.

**Cause:** It is the cost of [letting the signer replace a bulletin that is dated ahead](steward-05-signer-blocked-by-its-own-wrong-date.md). Before that change every run exited with 2.
A clock that is slow now leaves the same files as one that was fast in the last run, unless the navigation file has later records of every system.

**Fix:** None.

**Test:** `Bulletins.OpenASignerWhoseClock…`, an expected failure.

**Not tried:** Writing the file and exiting with 1, as the tester proposed. That marks only the first run. It would also stop a script from publishing the bulletin that mends a wrong date.

# A guest without multicast recovered slowly from an outage

**Found by:** the tester `latecomer`, a model.

**How it showed:** After an outage of 25 s, listed guests had one or two of eight hosts for 35 s more. After a change of network they had none for 101 s. The last release is as slow after an outage.

**Cause:** `GuestLink::send` waits up to 40.5 s after unanswered requests, and one host's answer did not shorten the wait for the others.

**Fix:** Silent hosts that have answered before are also asked early, in turn, one every 2 s. Each one that comes back pays for four more such requests. They all count against the guest's pace. A host that says it is thronged is not asked early, and none is asked within twice the wait that its last pass stated.

**Test:** `ListedGuest.HasItsHostsBack…`, and `ListedGuest.KeepsTheHosts…` for the sound case that early requests could starve.

**Cost:** A guest sends up to one more request every 2 s while former hosts stay listed and silent.

**What failed:** A higher pace after an outage. It only seemed needed because the mock's hosts lent no time, so that the pace never rose.

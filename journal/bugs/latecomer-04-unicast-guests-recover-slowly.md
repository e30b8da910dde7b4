# A guest without multicast recovers slowly from an outage

**Found by:** the tester `latecomer`, a model.

**How it showed:** After an outage of 25 s, listed guests had one or two of eight hosts for 35 s more. After a change of network they had none for 101 s. The last release is as slow after an outage.

**Cause:** By reading: `GuestLink::send` waits up to 40.5 s after unanswered requests, and one host's answer does not shorten the wait for the others.

**Fix:** None was tried.

**Test:** None.

# When one of two networks failed, peers were lost for 31 s

**Found by:** the tester `latecomer`, a model.

**How it showed:** Eight receivers were listed on two networks, and the one in use failed. All had no peers for 31 s, where it had been 4 s. Two guests had not recovered after 43 s, before that change or after it.

**Cause:** [The fix for a guest at two addresses](sentry-01-guest-at-two-addresses.md) kept any neighbour's address for 30 s after it had spoken, and both ends did so. One time served two kinds of neighbour: a peer speaks every second, and a guest perhaps once a minute.

**Fix:** The member list tells them apart. A host never moves a guest's address, since the guest asks and so shows where it is. Any other neighbour keeps its address for 2 s.

**Test:** `AddressBook.TriesTheOtherNetwork…`, which was the expected failure. The tester's script now loses the peers for 4 s. Its guests have all hosts again after 8 s, with [the next fix](latecomer-04-unicast-guests-recover-slowly.md). In sentry-01's script each guest still uses 287 grids.

**Cost:** None found.

# When one of two networks failed, peers were lost for 31 s

**Found by:** the tester `latecomer`, a model.

**How it showed:** Eight receivers were listed on two networks, and the one in use failed. All had no peers for 31 s, where it had been 4 s. Two guests had not recovered after 43 s, before that change or after it.

**Cause:** By reading: [the fix for a guest at two addresses](sentry-01-guest-at-two-addresses.md) keeps a neighbour's address for 30 s after it has spoken, and both ends do so.

**Fix:** None yet. That fix stays, since without it such a guest loses most of its grids for good. The hold could be short for peers, and long only for guests.

**Test:** `AddressBook.OpenTriesTheOtherNetwork…`, an expected failure.

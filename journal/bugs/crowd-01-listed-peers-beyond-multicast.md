# Listed peers that only unicast reaches were never used

**Found by:** the tester `crowd`, a model.

**How it showed:** Twelve devices on two access points pooled only with their own five, at 10 km.

**Cause:** Whether multicast works was one flag for the whole device. Any group that was heard ended all greetings by unicast.

**Fix:** The flag in the terms is now for the pair, with no change on the wire. A device with places to spare greets each listed neighbour whose group it has tried, and has not heard for 13 s.

**Test:** `LinkMulticast.ListedPeersThatOnlyUnicastReaches…`, the former expected failure. `LinkMulticast.PeersThatMove…` is another: a group that had once been heard was at first never counted as missed.

**Cost:** Up to four greetings a second to listed neighbours that are switched off. A grid can come twice as a link changes over, and the inbox takes the first.

**What failed:** To greet every group that has been silent for 3.3 s would be quicker. But lossy links and restarts then made needless links: after a partition the fewest peers fell to 12, where 17 are owed, and after a crash loop to 14 of 22. Greeting from a full link still left 15 of 17.

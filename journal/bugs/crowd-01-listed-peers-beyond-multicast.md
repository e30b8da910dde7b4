# Listed peers that only unicast reaches are never used (open)

**Found by:** the tester `crowd`, a model.

**How it showed:** Twelve devices on two access points pooled only with their own five, at 10 km.

**Cause:** Whether multicast works is one flag for the whole device. Any group that is heard ends all greetings by unicast.

**Fix:** None yet. It needs that decision for each pair, and a bit in the terms that says so.

**Test:** `LinkMulticast.OpenListedPeersThatOnlyUnicastReaches…`, an expected failure.

**Cost:** None.

# The bulletin fuzzer expected an anchor that the shelf must drop

**Found by:** the `fuzz.bulletin` test, in one whole CI run of two.

**How it showed:** The fuzzer aborted on a venue list of 68 bytes, since the list that the shelf held did not encode to the bytes that were signed.

**Cause:** The test was out of date. The list has an anchor with the id 25, which is a member of the test's network. Since a244fe7c the shelf drops such an anchor, so that no member can pass for a surveyed place. The fuzzer had to hit one of 17 ids by chance, so it failed only now and then.

**Fix:** The fuzzer checks the codec's round trip on the decoded list. It also checks that the shelf holds exactly that list without the members' ids, which it takes from the operator's own list. It now calls `FloorFinder` with a referenced height too, without which `learn` returned at once.

**Test:** `fuzz.bulletin`, with that input as the seed `anchor_with_a_members_id`. The old assertion fails on it at once.

**Cost:** None. The product did not change.

**What failed:** We first suspected the encoding of long names and of anchors, which is sound.

# Anchors were ignored when the fix was over 10 km off

**Found by:** the tester `auditor`, a model.

**How it showed:** A faint device among six sound anchors followed two spoofed peers by 10.1 km, with a bound of 111 m. At 9.7 km the anchors held it.

**Cause:** A region was dropped as too wide if its farthest point was 10 km from the fix. That also dropped a small region far away.

**Fix:** Only a region that holds the fix can be too wide. An anchor that answers is asked again at any distance from the fix.

**Test:** `AnchoredFix.HoldsAFixHoweverFarItIsOff`.

**Cost:** None for a fix inside the region.

**What failed:** Nothing was built before this. Testing the region's width would still drop a wide region that proves the fix false.

# Among many venues, a rider never asked the anchors around it

**Found by:** the tester `equipment`, a model.

**How it showed:** With 30 other stations in the bulletin, a spoofed `--solo` rider stood among six anchors and erred by 424 m with a bound of 57 m, in 23 of 23 fixes.

**Cause:** Each anchor had one prompt try, which was spent out of reach. After that the search gave one turn a second to all anchors within 25 km alike.

**Fix:** `AnchorSearch` gives each venue turns in proportion to `1 / (distance + 300 m)²`, from the fix and from the assistance, and picks within a venue likewise. A list with an answering anchor gets half of the turns, and no more, since that anchor may be stolen.
A lone device searches on all its turns, one in a group on up to three, and one in a crowd on one.

**Test:** `Anchors.AreFoundAmongThreeHundredVenuesByASpoofedRider`.

**Cost:** A lone device that no anchor answers makes up to eight requests a second, where it made about one.

**What failed:** On paper, weighing single anchors. A venue's anchors then come due together, so it is tried six times in one second and then not for twelve.

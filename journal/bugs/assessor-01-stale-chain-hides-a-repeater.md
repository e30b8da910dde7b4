# One sound passer-by hid a wide repeater

**Found by:** the tester `assessor`, a model, which was given the fix of [tally-03](tally-03-unranged-group-held-five.md) to break.

**How it showed:** Six devices stood under a repeater, with ranging of 50 m, and a seventh rode between two of them. On real daemons, 16 of 85 covered fixes were outside their bounds, the first by 408 m against 184 m. One forger did the same for as long as it forged.

**Cause:** That fix let a chain of ranges alone hold two devices together. A chain adds up ranges of different moments, so a rider who was near one and then near the other makes it short. So does a forger.

**Fix:** The fix of tally-03 is undone. A chain can again only add a doubt to what the layout says.

**Test:** `WideRepeater.NoChainThrough…` has the three cases.

**Cost:** Twelve devices beside five that are beyond their ranging go from 69% good fixes back to none.

**What failed:** Two narrower rules were rejected on paper. Believing only a range that the pair itself reported ends the passer-by and the forger, but not one of the five riding off. Lengthening each range by the ride that its age allows leaves no chain short enough, at 100 m/s.

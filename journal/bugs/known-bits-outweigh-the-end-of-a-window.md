# A window whose first bits are known hides a ride in its second half

**Found by:** reading the claim `pool_ride` against [the whole window](../signal/whole-window.md), twenty minutes after that was merged. No run showed it, and no release had it.

**Cause:** The best filter weighs blocks with known bits several times as much as the others. But the pool dates a ride by the share of its power that is left, and takes a slice for the mean over its span.
With the first half of the bits known, a signal that ended at half time kept 82% of its power. The reach of a ride would then be 28 m short, unless the grids' trends showed the loss. The sum of an integrated part and a plain one had the same fault.

**Fix:** Blocks with unknown bits get the same share of the expected power as those with known ones, and a later part never gets less than its share of the blocks.

**Cost:** In a window that is partly known, one slice's error at 5 to 10 dB-Hz rises from 78 to 89 m. Plain blocks give 110 m.

**Tests:** `Coherent.ASignalThatEndsEarlyKeepsNoMoreThanItsShareOfTheWindow` and `Parts.APlainPartKeepsItsShareBesideAnIntegratedOne`. Both failed before the fix.

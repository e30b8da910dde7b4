# False locks under a new repeater lay on the layout

**Found by** the regression `weak_repeater_follows_the_ranges`, once the repeater test [proved more layouts](../position/odds-by-residuals.md).

**It showed** as one false `wrong_peers`: six of a device's pooled peers were under a repeater, and it allowed for five. No bound broke.

**Cause.** In the repeater's second window, three peers had the antenna's place, and were counted. Three more stood 80 to 120 m from it, but had places near their own, so they passed for sound.
Two of those had lost their lock in the first window, and their grids said that the present one was only a find. The test for a repeater did not read that.
The gap is older than the new try: the first try's odds were 21.8 in that epoch, and it needed 23.8.

A first guess was that those grids had lost their signal in some direction. They had not, and to leave such grids out changed nothing.

**Fix.** Where a group near a possible antenna counts as wrong, so do the strong peers whose lock is not yet confirmed. They stay in the pool, so the fix and its sound bounds keep them.
The third peer had a confirmed lock and a place 105 m from the antenna, by GPS too. Only the fifth covers such a peer.

**Test.** `NearAntenna.FreshFindsCountTooWhereAnAntennaIsSuspected`, and that regression.

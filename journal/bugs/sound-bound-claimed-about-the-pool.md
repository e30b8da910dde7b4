# The claim `confirmed_pool` put the sound bound about the wrong place

**Found by** a model, in 120 random storms over two rooms.

**How it showed.** Under the steepest storm the claim was false in 4 of 281 fixes, by up to 1.21. No bound broke: the worst error was 0.66 of the sound bound.

**Cause.** The check of a pool compares two signals, so it cannot see a storm that moves both. The claim therefore says that the device is in the confirmed region *or* within its sound bound.
It joined the two by taking the larger radius about the pool's place. But the sound bound lies about the fix, and here the fix was the own grid's.
The storm put that 72 m from the truth, and a pool of 18 satellites lay 78 m further on. The bound itself had always covered each region about its own centre.

**Fix.** A second claim, `confirmed_reach`, has a disc that holds both regions, and `confirmed_pool` is judged only where there has been no storm. The wide disc alone was over 10% larger in a fifth of the fixes under a repeater, where the old one holds. No other claim joins regions that have different centres.

**A wrong guess.** We first took it for a hole in the bound, which is the larger of the pool's level and the check's reach, while a storm and lying peers add up. 9c158ac0 widened the reach by a storm that plainly shows.
That left all four claims false, because the log odds of this storm were only 2. Nor did the bound need it. Twenty runs had the steepest storm, and all whom a device heard were liars, 25 to 70 m off along its slope or against it.
The worst error was 0.53 of the bound without that commit, so it was reverted. Liars who pass the check lie within about half of its reach, and the pool's level in a plain storm has more room than that.

**Test.** `regressions/rooms/pool_far_from_the_fix_in_a_storm.toml`.

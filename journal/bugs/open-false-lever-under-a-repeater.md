# A false lever under a repeater and a partition

**Found by:** The regression tests, after the fixes of the census and of multicast.

**How it showed:** `repeater_over_part_of_a_lossy_crowd` with GPS alone has one lever that is off by 159 m where it claims 142 m.
No bound breaks. Of 40 seeds only the file's own fails, and none does at 1bf3a5d.

**Cause:** The term by reach added the longest lever to the largest mean reach. It sought that lever in the layout's frame, but a fix takes the offsets
through the mean rotation, which shrinks them across the mirror's axis while the hand is in doubt. The peer that was furthest in the frame had an offset of 28 m,
and the only sound one 68 m.

**Fix:** The term is sought direction by direction on the ground, for the offsets and the reaches together. The sky's own lever shares that search.

**Test:** `OwnSeedRegression` of `repeater_over_part_of_a_lossy_crowd`, which is no longer open.

**Cost:** Up to 2% of the lever, for the gaps between 16 directions. The search runs only where the term can be the smallest. Its CPU was not measured.

**What failed:** Nothing.

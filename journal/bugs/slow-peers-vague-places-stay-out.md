# With GPS alone, a peer with a slow disk is often left out of the pool

**Found by** `Faults.ASlowDiskCostsSignalButNotThePeer` with GPS alone, which asks that such peers be in 80% of the pools over eight seeds, and in 60% on each. At 7401fad2 and after, one seed has 57%.

**Cause.** A sync of 500 ms leaves a part of 0.38 s. It is logged and sent in time, but one to three of the five slow peers then have places too vague for the [test for a wide repeater](../position/repeater-test.md).
So few may share the fifth only while no peer counts as near an antenna. On the three seeds that were traced, one to five mostly do.

**It is no regression.** Over 16 seeds, 8a684e8c has 83.2% and 7401fad2 has 82.7%. The older build has 58% on seed 14, so the limits lie within the noise of both.

**Not mended.**

| Option | Why not |
|---|---|
| Pool the vague peers all the same | The fifth is already shared, so the bound would cover less |
| Pool them, and count each as wrong | Each would take a sound peer's weight out of the bound, for very little signal. Not measured |
| A later and longer part | Each 20 ms loses the 8% of peers whose links are slowest |

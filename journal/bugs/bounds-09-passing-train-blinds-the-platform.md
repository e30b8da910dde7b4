# A train gave the platform its speed

**Found by:** the tester `bounds`, a model.

**How it showed:** Three devices pulled away from two strong ones, beyond the reach of ranging. The two lost 11 to 25 fixes, and stated
velocities of up to 33 m/s.

**Cause:** The velocity of most grids was taken as the pool's, whether or not any range tied those grids to the device. The own grid was
then shifted by that velocity, and its satellites left their cells.

**Fix:** Only tied peers vote. A device that takes its signal for sound follows it alone, and leaves out peers whose velocity the layout
does not explain.

**Test:** `rides/train_beyond_ranging.toml`, against `--solo`. On six seeds each, that scenario and one with the default ranging went from
9 runs worse than alone to none.

**Cost:** In a small group, a peer on another vehicle no longer adds its signal.

**What failed:** Nothing was tried and dropped. In one of the twelve runs, a lone rider with GPS alone still stated a velocity that was 18
m/s wrong.

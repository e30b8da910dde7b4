# A ride that turned back outran its reach

**Found by:** the tester `bounds`, a model.

**How it showed:** A ride went from 100 m/s east to 100 m/s west at once. The fix of that second erred by 1.3 times its bound.

**Cause:** The envelope limits a vehicle's speed, and the reach took that for a limit on the change of velocity.

**Fix:** The own window, the pool's power and the ranges allow for 100 m/s plus the present speed. The ranges take the fastest of the
pool's grids.

**Test:** `rides/ride_that_turns_back.toml`, which broke 8 bounds, and `OwnRide.AVehicleThatTurnsBackChangesItsVelocityByTwiceItsSpeed`.

**Cost:** The level of `ride` grows with the speed of a rider or its peers, by up to twice. Walkers pay nothing.

**What failed:** Nothing was tried and dropped.

# A device without signal stated the velocity of a pool that rode off

**Found by:** random scenarios that were aimed at the accelerometer. 08e03ce5 has it too.

**How it showed:** A hall rode off at 11 m/s² while a few faded devices stayed. They stated the hall's velocity as their own, wrong by up to 40 m/s in another run. No bound broke.

**Cause:** The pool's carriers show a start at once, and the ranges show who started only seconds later. The test that a device moves with its pool asked for a reach under 100 m, which limits a distance and not a velocity.

**Fix:** A velocity that only the pool measures is stated once it is within 5 m/s of those of the last three fixes. Before its first fix a device counts as standing.

**Test:** `PooledVelocity.ADeafDeviceDoesNotStateThatOfAPoolThatRidesOff`, whose scenario has four false velocities without the fix, and `rides/carriage_meets_a_standing_device.toml`.

**Cost:** A device whose own carriers are too faint leaves its velocity out for three fixes after an abrupt change, and in its first three on a train.

**What failed:** The first version let a device with no earlier fix state any velocity. One whose first fix came from a passing carriage stated 100 m/s.

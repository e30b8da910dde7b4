# A rider's few satellites confirmed the velocity of a standing pool

**Found by:** The regression `carried_off_blind_other_seed`, once newcomers had fixes sooner. One that rode at 29 m/s stated zero in its third fix. Its bound held.

**A wrong guess:** That a device should not count as standing before its first fix. That change left the failure as it was, and was dropped.

**Cause:** A replay showed that the device's own carriers had passed for a measurement. It looked at the pool's velocity, where 7 of the pool's 29 satellites still showed, and their fit gave no correction.

**Fix:** The own carriers confirm a velocity by themselves only if they are of over half as many satellites as the pool uses. Fewer can still contradict it. Otherwise the ranges must show that the device moves with its pool.

**Test:** That regression, unchanged.

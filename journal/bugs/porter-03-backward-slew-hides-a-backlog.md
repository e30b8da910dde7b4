# A backward slew of the clock hid a backlog of samples

**Found by:** the tester `porter`, a model.

**How it showed:** Fixes that were 1.2 to 1.8 s old passed as timely, in a running daemon and across a restart. The slew was emulated.

**Cause:** `TimeKeeper::counted_on` left backward slews out of its latest time, since one may only make up for a fast hardware clock.

**Fix:** A backward slew moves the latest time too. Only the mean rate of the slew since the boot is excused, up to 12 ms a second: a wrong hardware clock is wrong all the time, and a correction of the time is brief.

**Test:** `Keeping.ABackwardSlew…`. `Keeping.ASlewThatHasLastedSinceTheBoot…` holds the other side.

**Cost:** Take a hardware clock that is over 500 ppm fast, or 100 ppm across a long time down, whose time service starts long after the boot. Its samples seem late, as they already did before the service started.
In the first minutes of a boot, a slew is a large part of that mean, and so is partly excused.

**Set aside:** To excuse any slew of 12 ms a second, as the client does, would still hide 1.2 s in 100 s down. The least rate of the run would be spoilt for good by one forward slew.

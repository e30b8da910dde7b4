# A second roll under a slow clock brought ended keys back

**Found by:** the authors of the terms, models. It is K23 of the known faults.

**How it showed:** By the operator's slow clock a roll had not started, so a second one put it off. Devices that had long changed over went back to the old keys, even to those of a stolen operator's key.

**Cause:** Only the operator's clock said whether a roll had started. A device knew better, but its record held no time.

**Fix:** The daemon tells its record the epoch of its fixes, which no clock moves. A generation whose ten minutes of grace are over by then stays ended under any later list, in both copies of the record. The device uses the next generation early, and says why.

A device that was switched off has had no fix. Its wall clock now decides, but only at the moment when a list puts off a roll that its record has. A fast reading at any other time ends nothing.

**Test:** `EndedKeys.StayEnded…` and `EndedKeys.AreLearnt…`. `Keys.OpenARollUnderASlowClock…` keeps what is left: a device with neither a fix nor a right clock. Its twin is `Keys.ADeviceThatMissedARollsPostponement…`,
which gives the device the same lists. A new device has no record of the first time either.

**Cost:** A rightful postponement that reaches a device over ten minutes late leaves it with unicast alone until the new time, and a guest without a list with no hosts.

**What failed:** Never putting a roll off was [built and undone](../leads-on-keys-and-files.md#other-cures-that-were-built-and-undone). An earlier time by default can leave minutes to hand out a list, and was rejected on paper.

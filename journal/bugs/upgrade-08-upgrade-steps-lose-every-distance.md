# A live driver that followed the upgrade steps lost every distance

**Found by:** the tester `upgrade`, a model.

**How it showed:** All 266 ranging lines were dropped as too old, and no message named the field.

**Cause:** A live distance's `sent_ns` had moved to `CLOCK_BOOTTIME`, and the steps did not say so.

**Fix:** The step says so, and the daemon's message names `sent_ns`. The steps also say that there is no way back to b367a66.

**Test:** `Sensors.ALiveDistanceStatesItsTimeOnTheLinesClockOrElseIsUndated`.

**Cost:** None.

**What failed:** Taking the old count too was rejected: it does not show which run of the daemon it counts from, which is why it was replaced.

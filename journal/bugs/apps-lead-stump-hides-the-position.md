# A stump hid the last `position` line of a sensor file

**Found by:** the tester `apps`, a model.

**How it showed:** By reading. A daemon started without the rough position that its file held.

**Cause:** Only the last line with that word was parsed.

**Fix:** The last two are.

**Test:** `Sensors.AStumpDoesNotHideThePositionBeforeIt`.

**Cost:** None.

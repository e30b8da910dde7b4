# After a lost operator's key, an emptied or new device never joins a fleet by multicast

**Found by:** the tester `steward`, a model.

**How it showed:** Two such devices had the fleet's grids in 0 of 27 fixes, and in all 27 with `--peers`.

**Cause:** By reading: they have only the coming generation, and cannot read beacons under the lost one. The emptied device still has its secret, but the list that goes with it was in the data folder.

**Fix:** None yet.

**Test:** `EndedKeys.OpenALostGeneration…` is an expected failure for the emptied device.

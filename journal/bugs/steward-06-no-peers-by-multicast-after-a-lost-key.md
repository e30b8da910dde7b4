# After a lost operator's key, an emptied or new device never joins a fleet by multicast

**Found by:** the tester `steward`, a model.

**How it showed:** Two such devices had the fleet's grids in 0 of 27 fixes, and in all 27 with `--peers`.

**Cause:** They have only the coming generation, and cannot read beacons under the lost one. The fleet read theirs and listed them, but tried unicast only with neighbours from a driver's list.

**Fix:** A device that hears a neighbour use a generation before its time greets it by unicast, even on a full link. The greeting puts it in the newcomer's list.

**Test:** `Generations.DevicesThatStartEarlyFindPeers…`, among 4 devices and among 60 on full links.

**Cost:** A link by unicast takes the room of two multicasts.

**What stays:** A guest sends no beacons, so no host can greet it. An emptied device pools by unicast only (`EndedKeys.OpenALostGeneration…`), since the list that goes with its secret was in the data folder.

# A run passed without the records of most of its devices

**Found by:** the tester `operator`, a model.

**How it showed:** With the truth and the outputs of four of five devices deleted, or cut short, the check passed.

**Cause:** The checker learnt who was present from the truth files alone.

**Fix:** `run.json` lists the seconds for which each of the machine's devices has truth, from the scenario and before the run. A finished run that
lacks one, outside a recorded downtime, is refused.

**Test:** `Command.ARunThatLostTheRecordsOfOneDeviceOrTheirEndDoesNotPass`.

**Cost:** About 60 bytes of `run.json` for each device. Folders of version 0.2 have no such list, and are checked as before.

**What failed:** Nothing was tried and dropped.

# A run that was refused had already erased the earlier one

**Found by:** the tester `upkeep`, a model.

**How it showed:** Under too low a limit on open files, only the earlier `run.json` was left.

**Cause:** The folder was cleared before the machine was asked whether it could do the run.

**Fix:** That question comes first.

**Test:** `RealRun.ARunThatTheMachineCannotDoSparesTheEarlierOne`.

**Cost:** The devices are placed once more at the start. Not measured.

**Tried:** Nothing else was tried.

# A refused start left its revocations in another device's folder

**Found by:** the tester `keeper`, a model.

**How it showed:** After one slip in `--data`, the folder's owner shunned a sound member.

**Cause:** The keys were opened before the log, which checks whose folder it is.

**Fix:** The log is opened first.

**Test:** `Keys.AStartThatIsRefusedForAnothersFolderWritesNothingThere`.

**Cost:** None.

**Tried:** Nothing else was tried.

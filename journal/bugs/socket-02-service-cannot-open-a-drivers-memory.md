# The service could not open a driver's memory

**Found by:** the tester `socket`, a model.

**How it showed:** Under the usual umask, a daemon that had only the file's group exited with "Permission denied".

**Cause:** The umask cut the mode from 0660 to 0640.

**Fix:** The feeder sets the mode itself.

**Test:** `Feeder.ItsFilesGroupMayWriteUnderTheUsualUmask`.

**Cost:** A stricter umask no longer keeps the file's group out.

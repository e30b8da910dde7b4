# An older audit file stayed readable by every user

**Found by:** the tester `upkeep`, a model.

**How it showed:** After an upgrade from 0.1, any local user read each new position from the `--audit` file.

**Cause:** The mode was given only when the file was made.

**Fix:** Each append closes the audit file, and the file of claims, to others.

**Test:** `Audit.ClosesAnOlderFileToOtherUsers`.

**Cost:** Two `fstat` calls more for each audited record. Not measured.

**Tried:** Nothing else was tried.

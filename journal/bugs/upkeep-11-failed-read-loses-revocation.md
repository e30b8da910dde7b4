# One failed read of a new list lost the revocation

**Found by:** the tester `upkeep`, a model.

**How it showed:** After 4 s of read errors the daemon never tried again, and used the revoked device in 16 of 16 fixes.

**Cause:** The files' stamps were stored although the read had failed.

**Fix:** A failed read is repeated every 2 s, reported once, and shown as `members_old`.

**Test:** `Keys.AListThatCouldNotBeReadIsReadAgainThoughItHasNotChanged`.

**Cost:** A damaged list is read every 2 s until it is replaced.

**Tried:** Nothing else was tried.

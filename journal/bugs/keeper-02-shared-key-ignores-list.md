# A device on the shared key ignored its member list

**Found by:** the tester `keeper`, a model.

**How it showed:** An hour after the roll, it used a revoked holder of the shared key in 20 of 21 fixes.

**Cause:** The list was never read under a shared key.

**Fix:** A shared key obeys a list that it has signed.

**Test:** `Keys.ASharedKeyObeysAListThatItHasSigned`.

**Cost:** Such a device hears only listed ids.

**Tried:** Nothing else was tried.

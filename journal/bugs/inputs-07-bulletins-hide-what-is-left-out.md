# Nobody named what a bulletin left out

**Found by:** the tester `inputs`, a model.

**How it showed:** A satellite with impossible records, and impossible ionosphere terms, were dropped in silence. No daemon named an unhealthy satellite.

**Cause:** The signer described only the vetted records, and the daemon only its own file.

**Fix:** The signer describes its input too, and the daemon its bulletin.

**Test:** `Bulletins.TakeLongNamesAndNameTheTermsThatAreLeftOut`.

**Cost:** None.

**What failed:** Nothing.

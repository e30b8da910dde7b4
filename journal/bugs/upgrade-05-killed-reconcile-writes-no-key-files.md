# A killed `reconcile`, run again, wrote and named no key files

**Found by:** the tester `upgrade`, a model.

**How it showed:** At 2 of 7 points of a kill, the second run asked only for the list to be handed out, which devices refused.

**Cause:** The list got its name before the new folder of key files, and only the run that made a key asked for the files.

**Fix:** The folder is renamed first. Any `reconcile` whose list changes the operator's key writes and names all key files, and asks for a backup. So does a repeated `roll --operator-key`. A failed rename says that files may have changed.

**Test:** `Reconcile.RunAgainAfterAKillWritesAndNamesEveryKeyFile` and `…ANewFolderHasItsNameBeforeTheListThatNeedsIt`.

**Cost:** A `reconcile` during a change of key rewrites key files that have not changed.

**What failed:** Renaming the folder first in every command would leave a killed first `certify` with key files and no list, which is refused as a lost list.

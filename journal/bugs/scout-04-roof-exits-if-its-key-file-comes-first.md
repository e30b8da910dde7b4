# After a recovery, a roof exited if its new key file came before its list

**Found by:** the tester `scout`, a model.

**How it showed:** It asked for the key file that it had, and signed nothing until the list came.

**Cause:** [A new rule](bailiff-05-a-keyless-list-silences-a-roof.md) wants a list to be signed by a key that the key file names. A recovery's file cannot name the lost key.

**Fix:** A list with the generations of the roof's own copy stays good.

**Test:** `SurveyedDaemon.KeepsItsListIf…`, which fails without the fix.

**Cost:** None was seen. `canopy bulletin sign` still exits with 1 while it has only one of the two new files.

# A correlator that hung or restarted went unnoticed

**Found by:** the tester `plumber`, a model.

**How it showed:** Every line was `no_grid`, with no problem in the status and no exit.

**Cause:** A failed call passed for lost signal, and nothing else heard of it.

**Fix:** Unanswered calls count as a silent front end. A closed server ends the daemon, as a closed driver does.

**Test:** `Daemons.NamesACorrelatorThatHangs…`.

**Cost:** None.

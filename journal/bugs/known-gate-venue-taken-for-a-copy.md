# The venue `gate.2` was taken for a copy of `gate`

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** Its figures were added to those of `gate`, and the page drew `gate`'s events over it.

**Cause:** The checker and the page each guessed from the name.

**Fix:** `run.json` names such venues, one function answers for both, and the page is handed the answer.

**Test:** `Command.TakesNoVenueForACopyByItsNameAlone`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.

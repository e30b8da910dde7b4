# One bulletin that was dated ahead stopped the signer until that date

**Found by:** the tester `steward`, a model.

**How it showed:** After one run under a clock that was 2 h fast, every run was refused for 2 h. The reason was untrue, and named no remedy.

**Cause:** The signer believes the date in the file that it replaces.

**Fix:** Only the error is mended: it is true, and says to delete the file. The refusal stays.

**Test:** None is new.

**Cost:** None.

**What failed:** Passing over a date that lies ahead was rejected on paper. A clock that is slow now has the same inputs as one that was fast then, and would replace a live bulletin with a dead one, in silence.

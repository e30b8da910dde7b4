# One bulletin that was dated ahead stopped the signer until that date

**Found by:** the tester `steward`, a model.

**How it showed:** After one run under a clock that was 2 h fast, every run was refused for 2 h. The reason was untrue, and named no remedy.

**Cause:** The signer believes the date in the file that it replaces.

**Fix:** It signs with the present date, and warns. A date under ten minutes ahead is followed by the next second instead, since it would come before an earlier one had spread.
It still refuses if the navigation file has records of every system that are not yet on the air, which shows that the clock is slow now.

**Test:** `Bulletins.OneThatIsDatedAhead…`.

**Cost:** A clock that is slow by up to about two hours gives a warning in place of the refusal. Devices keep their bulletin in either case.

**What failed:** Taking any one record from the future as evidence refused generated files, whose Galileo and BeiDou records are dated ahead.

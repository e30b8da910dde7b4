# A damaged member list stopped the roof in silence

**Found by:** the tester `equipment`, a model.

**How it showed:** Half a minute after its list was cut short, the roof signed nothing more. Its status had no problem.

**Cause:** It read its key again every 30 s, and gave up the statement if that failed.

**Fix:** It keeps the key that it has, also beside an older list, and reports `members_old`. Any roof that writes nothing for 10 s reports `not_signing`.

**Test:** `SurveyedDaemon.SignsWithTheKeyThatItHasWhileItsListIsDamaged`.

**Cost:** None.

**What failed:** That left a roof that starts beside a damaged list exiting, as the tester `steward`, a model, found. It now keeps a copy of its list in its data folder, and starts on that.
`SurveyedDaemon.RestartsBesideADamagedList` tests it.

That copy was made only at an output, and never without `--members`. It is now made at the start (`SurveyedDaemon.KeepsACopy…`). With no copy, the roof runs and waits for a list (`…WithoutAnyGoodList…`).
The same tester read that a roof took a list of a replaced operator's key, which it now refuses (`…TakesNoListOfAReplaced…`).

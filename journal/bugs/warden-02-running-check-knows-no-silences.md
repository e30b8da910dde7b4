# The check of an unfinished run knew no silences, and failed a sound run

**Found by:** the tester `warden`, a model.

**How it showed:** With three of four machines down for 30 s, a check at 40 s found false `witnesses` claims and, under a liar, 11
violations. The same records passed once the run had ended.

**Cause:** Silences reached `run.json` only at the end. Until then, and for good in the folder of a killed machine, neighbours on
a dead machine counted as witnesses.

**Fix:** The machine writes `run.json` again whenever a silence begins or ends, before the records of that second. One that is
open is given as lasting to the end.

**Test:** `RealRun.SilencesAreWrittenAsTheyComeAndARejoinKeepsThemAndAddsNoneToThePast`.

**Cost:** One synced write of `run.json` at each edge of a silence.

**What failed:** Nothing else was tried.

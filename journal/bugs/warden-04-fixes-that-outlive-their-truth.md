# Fixes that outlived their truth were not checked

**Found by:** the tester `warden`, a model.

**How it showed:** After a power cut that kept the end of the outputs and not that of the truth, 11 violations turned into exit
code 0. The manual says that any fix that survives is checked.

**Cause:** Truth is written later than outputs, and into another file. A fix without a truth line was passed over in silence if
its machine had been down or had not finished.

**Fix:** The checker works the lost lines out again from the scenario, with the code that the runner uses, which is now a module
of its own. They count in no rate. `run.json` always holds the scenario for this.

**Test:** `Command.AFixThatOutlivesItsTruthIsStillHeldToItsBounds`.

**Cost:** The check of such a folder needs the scenario's navigation file, if it names one.

**What failed:** Linking the runner into the checker is refused by the build, since it would bring device code along.

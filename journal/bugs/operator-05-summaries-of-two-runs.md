# Summaries of two runs were merged, and hid a dead machine

**Found by:** the tester `operator`, a model.

**How it showed:** A machine died in a second run of a scenario. Its summary from the first run was still in the folder, and `canopy check` passed the
mixture.

**Cause:** The merge compared the name, the seed and a few options, all of which a repeated run shares. By reading, it also passed a machine that had
died for good, if that machine's unfinished folder was given.

**Fix:** A summary carries the hash by which the machines themselves tell runs apart, and its `--from`. Both must agree. A machine that is neither
finished nor running is missing once another has finished.

**Test:** `Machines.OfAnEarlierRunOfTheSameScenarioOrAnotherWarmUpAreRefused` and `Machines.OneThatDiedForGoodFailsTheCheckEvenIfItsRecordsAreThere`.

**Cost:** Summaries of version 0.2 have no hash, so they merge only with one another.

**What failed:** Nothing was tried and dropped.

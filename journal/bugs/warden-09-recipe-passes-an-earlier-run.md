# The Slurm recipe passed an earlier run when the present one was refused

**Found by:** the tester `warden`, a model.

**How it showed:** After a cancelled job every node refused the next one. The recipe then checked the summaries of the job before,
and exited 0.

**Cause:** The recipe used the same folders for every job, and looked at no exit code.

**Fix:** Both recipes name their folders by the start time. A refused run leaves no summary, and the check fails.

**Test:** `RealRun.TheSlurmRecipeDoesNotPassAnEarlierRun…`, which takes the script from the manual. The tester's script has its own
copy of the old recipe, and so still fails.

**Cost:** The folders add up until they are deleted.

**What failed:** Emptying the folder of summaries is not enough, since a refused run leaves the earlier summary on its node.

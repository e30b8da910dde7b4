# Daemons that crashed still counted as witnesses, and the check did not mention them

**Found by:** the tester `warden`, a model.

**How it showed:** Nine of twelve daemons were killed from outside the scenario. The check blamed the other three for 25
violations and 82 false claims, which a `kill` event of the same nine excused. In a run on several machines, the merged summaries
said nothing of a crash.

**Cause:** The supervisor only counted such endings. Neither the device nor the time reached the checker.

**Fix:** A crash is recorded as a silence of that device, until the scenario next starts it. The summary carries the count, and
the check names the machine.

**Test:** `RealRun.ADaemonThatDiesByItselfFailsTheRun` and `Machines.OneOnWhichADaemonCrashedIsNamed`.

**Cost:** Other machines still count the dead daemon as a witness, so their verdicts can be too harsh, but not too kind.

**What failed:** Failing the check for a crash was considered and dropped: the audit kills daemons from outside on purpose, and
holds the rest of that run to the promises.

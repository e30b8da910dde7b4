# Two reflections make the own signal confirm a lying pool

**Found by:** the tester `skeptic`, a model.

**How it showed:** A sound device heard only 11 of its 57 neighbours, all under a liar. On real daemons, 11 of 25 covered fixes were outside their bounds, by 101 m against 59 m. Without the reflections none was.

**Cause:** By reading: the check of a pool sums the own power over all satellites, and never leaves out those that the envelope allows to be wrong.

**Fix:** None yet. The tester suggests dropping, for each place, the two satellites that speak most against it.

**Test:** `open/reflections_confirm_a_lying_pool`.

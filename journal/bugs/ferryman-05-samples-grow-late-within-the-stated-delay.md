# Samples that grew later by less than the stated delay gave late fixes

**Found by:** the tester `ferryman`, a model.

**How it showed:** Under a stated 0.5 s, the true delay grew from 0.45 to 0.8 s. Fixes went on, with deadlines 0.3 s late. Under 0.1 s, from 0.09 to 0.18 s, they were 0.08 s late.

**Cause:** `TimeKeeper` refused only a growth that no delay within the limit explains. So it took the earlier delay for zero, though all of the limit may have been used up.

**Fix:** Growth no longer moves the deadline. The device is told to allow for that much more delay, so it answers earlier and keeps its fixes. Where the sum passes 0.5 s, it gives `samples_late`.

**Test:** `LiveHosts.KeepTheirDeadlinesAndFixes…` had deadlines at 1.42 and 1.44 s without the fix. As first written it counted fixes before the growth had been noticed, and now waits 8 s for that.

| The tester's case | Late fixes | Afterwards |
|---|---|---|
| From 0.45 to 0.8 s, under 0.5 | None | `samples_late` |
| From 0.09 to 0.18 s, under 0.1 | None | A fix in every second, after two lost. Deadlines are at most 23 ms late, which passes for jitter |

**Cost:** A delay that grows within its limit costs one or two more seconds, and then as much of the peers' signal as if the limit were that much higher. If the limit and the growth pass 0.5 s by more than the answer's margin, there are no fixes until the delay falls, or for 2,000 s for each second of excess.

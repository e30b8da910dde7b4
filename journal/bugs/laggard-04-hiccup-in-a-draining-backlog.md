# One hiccup let a draining backlog pass

**Found by:** the tester `laggard`, a model.

**How it showed:** A backlog of 2 s drained by 10 ms a second, but for one step back of 50 ms. Then 29 fixes passed as timely, up to 1.8 s late.

**Cause:** A gap in [the fix of ledger-07](ledger-07-stale-fixes-behind-a-backlog.md): while the origin stood still, a late deadline was held, and later ones were counted on from it.

**Fix:** A drain that has lasted counts for about 8 s after it stops. A gain of more than the stated delay also drops the early end of the held interval, which it refutes.

**Test:** `Keeping.ADelayThatFallsCostsFixesOnlyOnce…` for the refutation. `LiveHosts.StateNoLateDeadlineBehindABacklog…` has the hiccup.

**Cost:** Fixes return up to 8 s after a long drain. A drain that stands still for longer before the first fix still passes, until it has gained the stated delay.

**What failed:** At first any fix vouched for the stated delay, even one that was withheld during the drain. Eleven stale fixes then passed before the gain refuted it. Only a fix without a drain vouches now.

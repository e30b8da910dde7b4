# A delay that fell within its stated limit stopped all fixes

**Found by:** the tester `laggard`, a model.

**How it showed:** Under a stated 0.3 s, a delay of 0.25 s fell by 5 ms a second. All 35 epochs were `samples_late`.

**Cause:** It came with [the fix of ledger-07](ledger-07-stale-fixes-behind-a-backlog.md), which took any steady gain for a backlog.

**Fix:** Once a fix has vouched for the stated delay, only a gain of more than that delay counts.

**Test:** `Keeping.ADelayThatFallsCostsFixesOnlyOnceItHasFallenByMoreThanWasStated`.

**Cost:** Before the first fix since a boot, such a delay has the arrivals of a long backlog. The daemon then gives no line until it has stopped falling.

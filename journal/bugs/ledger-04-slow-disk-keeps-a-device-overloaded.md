# On a slow disk, a brief lack of CPU ended the fixes for good

**Found by:** the tester `ledger`, a model.

**How it showed:** With syncs of 750 ms, four pauses of 0.35 s left every device `overloaded` and `log_failing`.

**Cause:** Three things fed one another. The wait for a sync counted as work, which kept the device hurried. A hurried device cut no part under 0.52 s, and could answer before any part was durable. And a sync that is still pending at the answer is timed only until then, so the log seemed to get quicker, from 0.75 to 0.44 s.

**Fix:** A wait for a sync that stays pending is no work. Haste stops short of an answer before the shortest part is durable. A slow log shortens a hurried part, so that its sync ends before the answer and is timed whole.

**Test:** `SlowCpu.ABriefLackOfItCostsDevicesWithSlowDisksNoLaterFix`: no fix in 48 s before, and at least 44 now.

**Cost:** A device that is short of CPU and whose syncs take over about 0.35 s sends less signal.

**What failed:** Leaving the wait out of the work gave 22 fixes of 48: the device recovered only when its haste had faded. Letting the sync end during the wait also gave 22, since it was then timed too short.

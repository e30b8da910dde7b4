# Behind a slow radio, a device with its time from peers missed every epoch

**Found by:** the tester `pooler`, a model.

**How it showed:** A faint newcomer behind a radio of 250 ms, stated as 260, missed 30 of 30 epochs and blamed the CPU. With a
prompt radio it had fixes.

**Cause:** Its deadline rested on the host's clock, whose range already holds the present time and so the delay. The stated delay
was added again. That made 0.79 s for 0.53 s, and the device took haste for hopeless.

**Fix:** The assistance says whether its time covers the present, and the delay is then counted once. The first epoch that a
restarted device may log now allows for a stated delay, which it had left out.

**Test:** `DeafDevice.AllowsOnlyOnceForADelayThatTheHostsTimeIncludes`.

**Cost:** One more field in `hal::Assistance`, whose default keeps the cautious sum. A restart behind a slow radio may skip one
more epoch.

**What failed:** Counting it once for every host would be unsafe: a driver may give the time of its newest sample, which says
nothing of the present.

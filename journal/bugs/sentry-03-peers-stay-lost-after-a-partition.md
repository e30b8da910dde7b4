# On a nearly full link, a quarter of the peers stayed lost after a partition

**Found by:** the tester `sentry`, a model.

**How it showed:** Thirty devices at 85 kbit/s had 20 peers for 26, for a minute after a cut of 25 s.

**Cause:** It came with [the last part of crowd-01's fix](crowd-01-listed-peers-beyond-multicast.md). Pairs that had been cut off linked by unicast, which left no room to join their groups again.

**Fix:** A group that was once heard counts as beyond multicast only if the whole list would fit twice by unicast.

**Test:** `LinkMulticast.ANearlyFullLink…`.

**Cost:** On a tighter link, or with a long list, a peer that moves beyond multicast is again not used.

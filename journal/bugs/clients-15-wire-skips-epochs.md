# The port skipped epochs after a long pause

**Found by:** The tester `clients`, a model.

**How it showed:** After a pause of 80 s, a raw reader had 74 lines for 89 epochs, and `missed_total` was 65.

**Cause:** The device reports only the last 64 epochs that it missed.

**Fix:** The publisher counts the whole gap, and sends up to an hour of it, as the library does. That is more than a socket takes
at once, so each reader has a queue for the rest. A fix never waits in that queue: a reader that has yet to catch up gets `missed`
for it.

**Test:** `Publishing.EveryEpochOfALongPauseHasALineAndIsCounted`.

**Cost:** Up to 2 MB for each reader, for at most the 1.5 s after which a stalled one is dropped.

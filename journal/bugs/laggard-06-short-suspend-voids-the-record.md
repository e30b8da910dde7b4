# After a short suspend the record of the deadline stayed void

**Found by:** the tester `laggard`, a model.

**How it showed:** A restart behind a backlog, eight fixes after a suspend of 4 s, passed fixes that were 0.9 s late.

**Cause:** The record was written only every 30 epochs, and one from before a suspend is not taken.

**Fix:** It is written at once after a suspend.

**Test:** `DeadlineRecord.IsWrittenAgainAtOnceAfterASuspend`.

**Cost:** None.

# The report marked violations that the checker did not count

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** Beside a venue outside the envelope, the page marked 20 fixes as violations and `canopy check` counted none.

**Cause:** The page took the truth's `covered` and ignored `uncovering_peers`. By reading, it also showed an early `missed` line in place of the fix
that followed it under a wrong time.

**Fix:** Both now ask the truth line the same two questions, for a window and for the edges of a stay, and the later line replaces such a `missed`.

**Test:** `ReportData.MarksAsManyViolationsAsTheCheckerCounts`.

**Cost:** None that was measured; no device code changed.

**What failed:** Nothing was tried and dropped.

# A renewed file that added a satellite cost the peers two epochs of that device

**Found by:** the tester `third`, a model.

**How it showed:** One of three daemons took a file in which G03 was healthy again. Both peers left out its grids for two epochs.

**Cause:** After a renewal a grid states its predictions if its digest has changed. The former file gave no digest for a satellite
that it lacked, and that counted as no change.

**Fix:** A missing digest counts as a change, unless there was no former file at all.

**Test:** `RecordBookTest.ANewFileThatAddsASatelliteLosesNoGrid`.

**Cost:** Longer grids for 30 s after such a renewal.

**What failed:** Nothing else was tried.

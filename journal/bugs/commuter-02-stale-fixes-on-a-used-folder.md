# After some time down, the record let a backlog pass

**Found by:** the tester `commuter`, a model.

**How it showed:** After 10 minutes down, a backlog of 260 ms passed as timely, and after 2 h one of 2 s. One that drained passed too, though an empty folder refused it.

**Cause:** The record was counted on for a host's clock that is 500 ppm fast, and it vouched for the stated delay however wide that had made it.

**Fix:** For the time down, the clock is taken to be at most 100 ppm fast, as it is taken to be at most that slow. A record of over 200 s vouches for nothing.

**Test:** `Keeping.ARecordShowsABacklogAfterALongTimeDown`.

**Cost:** A host whose clock is over 100 ppm fast says `samples_late` for a while after a long time down, unless it has a time service. A steady backlog of under 0.36 s for each hour down still passes, as [samples that are late from the start](open-samples-late-from-the-start.md) do.

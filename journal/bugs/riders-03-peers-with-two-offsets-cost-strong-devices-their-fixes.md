# Peers whose timestamps had different offsets cost strong devices their fixes

**Found by** the tester `riders`, a model, in the fix of [record-05](record-05-offset-timestamps-give-a-wrong-time.md).

**How it showed.** Three strong live daemons with GPS alone had radios that counted 300, 0 and 20 ms ahead. They kept falling back into `finding_time`, and one gave no line in 65 s.

**Cause.** The timestamps were refuted only by peers that agreed with one another. Until then any of their votes could move the clock or put the time in doubt, which threw away the subframe that would have settled it.

**Fix.** Most confirmed peers need only differ from the own signal's time. And while its timestamps are in question, a device that can read the time alone passes over the votes and references of peers that are on another.

**Test.** `TimeSolver.PeersWithDifferentOffsetsNeitherDoubtAStrongSignalsTimeNorKeepTheirTimestamps`.

**Cost.** Such a device that has found the signal by itself waits for its own subframe. Not measured. Nothing changes where results answer requests at once.

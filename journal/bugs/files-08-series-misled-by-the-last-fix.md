# `solve` lost fixes in a series that it gave one by one

**Found by:** the tester `files`, a model.

**How it showed:** At 25 m/s, with snapshots 20 s apart, 22 of 24 were fixed alone and 11 of 24 as a series.

**Cause:** After a first fix, weak satellites were sought only around the last fix whenever the new fit was loose. The receiver
had left that place, and only a fix renews it.

**Fix:** If the search around the last fix gives no bounded fit, the search around the new fit follows, without what the first one
found.

**Test:** `SnapshotCommands.ASeriesFixesWhatItsSnapshotsFixAlone`.

**Cost:** A second search for a snapshot that would have had no fix.

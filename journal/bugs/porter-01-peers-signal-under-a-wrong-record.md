# A satellite was listed 5 km off under the device's own wrong record (partly open)

**Found by:** the tester `porter`, a model.

**How it showed:** One of six daemons had a record of G04 whose clock was 5 km off. It listed G04 in 34 of 36 fixes, with that error in its code phase. The position was right.

**Cause:** A slice counts from its sender's prediction of the range, and the reading adds the pooled offset to the device's own prediction.

**Fix:** Such a device finds nothing where its peers do. It lists no satellite that its earlier epochs show as dark and whose peak its own slice lacks, while
over four remain. The tester's script now has 3 such fixes of 31, and passes.

**Test:** `Fusion.GivesNoReadingOfASatelliteThatOnlyThePeersFind`.

**Still open:** A device that is too weak to miss the satellite lists it, and a stronger one does so now and then. `Fusion.OpenADeafDeviceGivesNoReadingByAWrongRecord` is an expected failure.
The difference between two devices' ionosphere terms also stays in the listed ranges.

**Cost:** A satellite that is hidden from this device alone is no longer listed either, though its reading was right. How often was not measured.

**What failed:** Nothing else was tried. A whole fix needs each grid to say what its sender predicted, which changes the formats of the link and the log.

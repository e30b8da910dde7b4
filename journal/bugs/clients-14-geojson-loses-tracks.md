# GeoJSON had no tracks when devices were interleaved

**Found by:** The tester `clients`, a model.

**How it showed:** A file to which two `canopy watch` appended gave 18 points and no track.

**Cause:** The writer kept one track, and ended it whenever the device changed.

**Fix:** It keeps one for each device, and writes them all at the end.

**Test:** `Export.GeoJsonHasATrackForEachOfTwoInterleavedDevices`.

**Cost:** Tracks come after all the points, and stay in memory until then. Not measured.

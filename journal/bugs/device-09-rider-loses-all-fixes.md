# One metro stop ended a sound device's fixes

**Found by:** the tester `device`, a model.

**How it showed:** A daemon left its crowd through a tunnel of 1 km, and came out alone under open sky. It gave 1 fix in 55 s, against 54
alone.

**Cause:** The witnessed place stayed at the old station, contradicted the signal, and left no region.

**Fix:** The place grows by the unseen ride, so it contradicts nothing. Outside a crowd no refusal lasts. See [the design](../position/rides-that-nothing-shows.md).

**Test:** `OwnSignalTest.ARiderWhoLeavesItsCrowdThroughATunnelKeepsAPlaceThatHoldsIt`. The daemon now gives 51 fixes.

**Cost:** Those fixes have a bound of several kilometres, up to 10 km, where `--solo` gives 40 m.

**What failed:** Giving them the solo bound [broke a bound](riders-01-first-fix-back-in-a-crowd.md).

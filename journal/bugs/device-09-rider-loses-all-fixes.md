# One metro stop ended a sound device's fixes

**Found by:** the tester `device`, a model.

**How it showed:** A daemon left its crowd through a tunnel of 1 km, and came out alone under open sky. It gave 1 fix in 55 s, against 54
alone.

**Cause:** The witnessed place stayed at the old station, contradicted the signal, and left no region.

**Fix:** The place grows by the unseen ride, so it contradicts nothing. Outside a crowd, a doubt that a ride explains no longer keeps the
hypothesis open. See [the design](../position/rides-that-nothing-shows.md).

**Test:** `OwnSignalTest.ARiderWhoLeavesItsCrowdThroughATunnelIsSoundOnTheStreet`. The daemon now gives 51 fixes.

**Cost:** Such a device relies on the first sign of the next crowd, which can come one fix late, as it can for a device that has never met
one.

**What failed:** Nothing was run and dropped. Staying open would have given every rider a bound of 10 km on the street until its next
restart.

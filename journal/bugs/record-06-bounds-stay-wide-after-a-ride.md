# A sound crowd kept bounds as long as its ride

**Found by:** the tester `record`, a model.

**How it showed:** Twelve daemons rode 900 m and stopped. Their bounds stayed at 1,200 m.

**Cause:** The witnessed place stayed with the constant assistance, so the ride looked like a move of all signals at once.

**Fix:** The place grows by the fastest ride, so a ride never leaves it. See [the design](../position/rides-that-nothing-shows.md).

**Test:** `OwnSignalTest.ACrowdThatRidesWithAConstantAssistanceLeavesNoPlaceBehind`. The daemons now have a median bound of 33 m after the
stop.

**Cost:** With a constant assistance, a move that a strong signal shares with its peers is remembered only until a ride could have made it.

**What failed:** Nothing was tried and dropped.

# Timestamps that were a sample off moved two rooms out of their bounds

**Found by:** the tester `usher`, a model.

**How it showed:** Two rooms saw opposite halves of the sky, and one room's timestamps were 600 ns off. All erred by 126 m, and some fixes left their bounds. One lost sample in each device did nearly the same.

**Cause:** Devices that timestamps tie had one clock in the fit and the bound. The check of the timestamps lets 200 m pass under half a sky, and rooms that share no satellite cannot check each other.

**Fix:** The [clocks' patterns](../position/rooms.md) are worked out for tied devices too. They are dropped only if they add a chi-square of under 4, as in one room, so such pools are unchanged.

**Test:** `Rooms.NorDoesAnOffsetOfTheirTimestamps`. Without the fix it has an error of 50 m, or no fix.

On real daemons, the tester's three runs now have no fix outside a bound, and about 1% outside `radius95_m`.

**Cost:** Rooms with different skies gain nothing from timestamps in their bounds. The control keeps its 602 fixes, with a median error of 4 m for 3.
With the offset, 268 are left, and with the lost samples 358. The grids are still aligned by the timestamps, which probably puts many peaks near the edge of their slices.

**A side effect of the first form:** One peer without a clock untied all the others, even in one room. `LossyLink.Leaves…` fell to 74.4%, under its 75. Such pools now keep their ties unless a pattern is clear, and the test has 82.7%.
Most of that is redrawn noise: over six seeds the mean went from 79.9% to 81.2%, and it was 84.0% before [the rides' fix](several-rides-under-a-repeater.md).

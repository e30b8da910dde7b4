# A fast lift left guests 55 m off, with no fault

**Found by:** the tester `warden`, a model.

**How it showed:** Four guests with exact barometers rose 100 m in 15 s. Three stayed 18 m too low and 55 m off across, and named wrong floors or none. The same ride in 40 s did no harm.

**Cause:** Ranges that were seconds old were held against the present heights, and seemed too short. The right barometer was levelled, nothing undid that, and the layout took up the lost height sideways.

**Fix:** A range refutes a height only if it was too short when it was new too. A levelling lasts only while some range still does.

**Test:** `RelativeHeights.ALiftIsBelieved`.

**Cost:** A barometer that is 12 to 30 m off is levelled only while a peer is near enough to show it. [The table of the whole fix](pilot-04-a-correction-outlives-its-reason.md) has the measured cost.

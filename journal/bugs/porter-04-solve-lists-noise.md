# `solve` listed noise as a satellite four to seven times as often as stated

**Found by:** the tester `porter`, a model.

**How it showed:** Nine satellites behind a wall were listed 15 times in 378 fixes, with code phases up to 260 m off. The manual says one in 1,000.

**Cause:** Traced by logging each look's stated chance for satellites without signal. For GPS, noise passed 8 to 13 times as often as stated, because the look also tries 20 starts of the data bit, and
did not count them. For pilots it was 1 to 3 times. A satellite may have several looks, too.

**Fix:** Each peak keeps its chance over all the cells and starts of its look. A line lists a satellite only under one in 3,000, or to make up four. The fit still uses the fainter ones: it
tests them against the rest, and its bounds allow for wrong satellites.

**Test:** `Listing.NoiseReachesAPeaksChanceNoMoreOftenThanThatSays` and `Listing.ADoubtfulPeakIsListedOnlyToMakeUpFour`.

**Cost:** A line may leave out a faint satellite that helped its position. Positions and bounds do not change.

**What failed:** Raising the threshold of the looks themselves. The Oxford walk's median error went from 6.2 m to 6.4 m, and GPS alone lost 12 to 18 of its 291 fixes.

# A ride to the mirror place passed for excluded

**Found by:** a reviewer, a model.

**How it showed:** Three faded devices rode 120 m through the line of two huddles while nobody could range. All ranges were then as before. The next fix erred by 120 m, with a bound of 101 m. Commit 08e03ce5 had the false claim, and a wider margin hid it.

**Cause:** A range allows a short move, or one right through its ring. The long one counted as excluded if other ties allowed less than the distance to the hole's far side. That distance grew with the range's age,
as if no ride could end. It was also taken only along twelve directions, between which all rings can meet.

**Fix:** The far side stays where it is, and is taken where it is nearest within half a step. The first part mended five of six variants, and the second the last. Good fixes under short ranging fell from 90.4 to 89.6% on one seed, and two compact crowds kept 100%.

**Test:** `regressions/rides/ride_to_the_mirror_place.toml`.

# A false place that a few true peaks explained was held for 30 s

**Found by:** A model's trace of the wide search.

**Cause:** Any three true peaks line up at some false place. Fresh signal confirms such a hit, because its peaks are real.

**Fix:** Other satellites must show too, and a partial find gets a round that searches the other places.

**Test:** `CollectiveDetector.ThreeStrongPeaksHaveNoWitness`. The extra round has no test of its own.

# One pause cost a guest half of its fixes for over 20 s

**Found by:** `Guests.FixAgainAfterARestartAndAStepOfTheirOscillator`, with 56% of the fixes 8 s after the step.

**Cause:** A pause or a step across the time to fuse counts as lateness, so the device answers 130 ms earlier from then on. A receiver asks its peers for a head start. A guest cannot, and got a third of the grids.

**Fix:** A guest counts only its own work after a wait of over 100 ms or a step.

**Test:** The same, unchanged, and `Guests.LoseNoLaterGridsToOnePause`.

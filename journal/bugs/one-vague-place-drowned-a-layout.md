# One vague place drowned a layout's proof

**Found by:** `PoolByBeacons.IsConfirmedByAFaintSignalThatComesLate…`, which failed after other changes had redrawn its noise.

**How it showed:** Eleven strong devices in a room of 200 m stated 10 km in single seconds, beside one at 10 dB-Hz.

**Cause:** The odds against a repeater weigh all places alike. The faint device's place was just sharp enough to count, and took them to 19, where 21 are needed.

**Fix:** If the odds fall short, the places that are at most twice as vague as the median one get a second try, at a tenth of the risk. They must be a majority.

**Test:** That one, unchanged, and `ProveLayout.IsNotDrowned…`.

**Cost:** The risk of that step rises by at most a tenth of 4e-9.

**What failed:** We first blamed the faint device's check of its pool. That does leave a ride at 100 m/s open for up to three epochs, but the evidence is truly short there.

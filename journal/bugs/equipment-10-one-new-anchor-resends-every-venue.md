# One new anchor resent every later venue

**Found by:** the tester `equipment`, a model.

**How it showed:** Among 300 venues, one more anchor cost each device 107 kB and 13 s, where a moved one cost 8 kB.

**Cause:** A piece was reused only at the same offset.

**Fix:** A device seeks each piece in its old venues, within 400 bytes of the last shift or at the shift of the whole length. The format is as before.

**Test:** `Relays.VenuesThatGrowCostNoneOfTheOthers`.

**Cost:** Up to 6,000 hashes of 1 kB for each changed edition. After about seven changed places, the rest are mostly fetched as before.

**What failed:** Nothing was built before this. Cutting pieces at venues' edges needs a new format.

# Shedding to 32 peers cost most good fixes, and saved nothing

**Found by:** forcing the limit on 110 devices in virtual time.

**How it showed:** 24% good fixes and 13.4 ms an answer with 32 peers, against 90% and 11.5 ms with 48.

**Cause:** The searches for a narrower bound stop early only if the bound is small.

**Fix:** A slow processor keeps 48.

**Test:** `LoadShedder.ShedsBoundsThenSignalThenPeers…`.

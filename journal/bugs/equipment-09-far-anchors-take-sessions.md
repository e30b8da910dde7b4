# Far or dead anchors took a crowd's ranging sessions

**Found by:** the tester `equipment`, a model.

**How it showed:** On radios with eight sessions, listing other stations' anchors put 11 to 19% of bounds over 75 m, where 4% were.

**Cause:** Each silent anchor that was tried counted as a session, and came out of the peers' places.

**Fix:** A crowd tries one anchor at a time, and gives up places only once one answers. Over three skies of the tester's station, in virtual time, good fixes rose from 86.3 to 97.9% with far anchors, and from 86.7 to 97.7% with dead ones.

**Test:** `Anchoring.SilentAnchorsTakeNoSessionOfACrowd`.

**Cost:** A crowd finds its first anchor more slowly.

**What failed:** Nothing.

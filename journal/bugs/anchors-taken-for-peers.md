# Anchors were taken for peers outside the device

**Found by:** the first run in real time, and reading the daemon's diagnosis.

**How it showed:** `canopy run` ended at the first result of an anchor. A lone daemon among anchors would have reported `client_isolation`, and never `no_ranging`.

**Cause:** An anchor's result has the form of a peer's. The runner looked up its machine, and the status counted it as a device nearby.

**Fix:** The runner asks only about devices. The device counts anchors' results, and the diagnosis leaves them out.

**Test:** `AmongAnchors.ARunInRealTimeKeepsItsClaimsAndReplays`, `Diagnosing.RangesToAnchorsShowNoPeer`.

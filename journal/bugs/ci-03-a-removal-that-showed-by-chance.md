# The removal of the sync before sending showed only by chance

**Found by:** CI.

**How it showed:** The `safeguards` stage failed after changes that did not touch the log: no test failed without that safeguard.

**Cause:** The removal makes a pending sync count as done at the device's next step. On a quick disk that step is the one which the sync's end causes, unless some other falls within its 2 ms. The named test had a quick disk. This is read from the code; which change moved the steps was not traced.

**Fix:** The removal is judged by the test with a slow disk, where steps always overtake the sync. Each removal from a whole cluster names the promise that must break, but for the peers' gate, which guards good fixes and no promise. A test that hangs or crashes no longer counts, and the summary names an unnoticed removal.

**Test:** The stage itself.

**Cost:** None.

**Removals that were missing (K49):** None covered the reuse of epochs, keys or the equipment. Five now do. The one for epochs found a gap: with `EpochGuard::oldest_unused` taken out, `Restarts.ReuseNoEpoch…` still passed on an empty disk with GPS alone, and no test called that function. `DeafDevice.AfterARestartUsesNoEpoch…` does. No whole cluster shows that removal.

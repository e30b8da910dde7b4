# Confidence rose across a restart as the peers went

**Found by:** the tester `ledger`, a model.

**How it showed:** A daemon that was cut off and restarted at once stated more confidence alone than among peers 3 s before.

**Cause:** The last five fixes were no part of the logged state.

**Fix:** The state holds their epochs, peers and confidences. It is synced with the next grid, so one later fix is taken to have been like the last.

**Test:** `RecentFixes.ConfidenceFallsWithThePeersAcrossARestart`.

**Cost:** 84 bytes in each state.

**Left:** The unsynced fix may have been less confident, and a lost log remembers nothing. The checker therefore still skips pairs across a restart. Only a confidence of zero for 5 s after each start would close that, and it would be a wrong value too.

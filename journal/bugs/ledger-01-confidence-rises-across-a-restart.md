# Confidence rose across a restart as the peers went

**Found by:** the tester `ledger`, a model.

**How it showed:** A daemon that was cut off and restarted at once stated more confidence alone than among peers 3 s before.

**Cause:** The last five fixes were no part of the logged state.

**Fix:** The state holds their epochs, peers and confidences. It is synced with the next grid, so one later fix is taken to have been like the last.

**Test:** `RecentFixes.ConfidenceFallsWithThePeersAcrossARestart`.

**Cost:** 84 bytes in each state.

**Second fix:** That last fix could be less confident than the one before, and 2 of the tester's 53 pairs still failed. A restart now takes it to have had up to 1.5 times the peers and 0.85 of the confidence.
A fix outside that margin gets its state synced at once. That was none of 318 fixes in `station-20`, 1% in small groups, and 10% in a crowd at 8 to 12 dB-Hz.
With a fade just before each restart, in virtual time, 77 of 196 pairs failed before and none of 209 after. `LikelyError.ConfidenceFallsWithThePeersAcrossAQuickRestart` fails without the sync.
At first that sync made the next grid late on a disk of 750 ms, so it now needs one of under 0.2 s.

**Left:** A lost log remembers nothing, and a slow disk or a restart within that sync misses the last fix. The checker therefore still skips pairs across a restart. Only a confidence of zero for 5 s after each start would close that, and it would be a wrong value too.

# With NMEA by UDP, a starting daemon waited for its disk

**Found by:** the tester `ledger`, a model.

**How it showed:** A daemon whose syncs hung gave no line for 42 s, while its peers had 20 fixes.

**Cause:** It wrote and synced `nmea.address` on the device's thread.

**Fix:** Another thread writes it.

**Test:** `LiveDaemon.StartsWithNmeaByUdpThoughNoSyncEverEnds`.

**Cost:** Until that write ends, `--retract` needs the address from its own options. The device's thread still reads four values of the geoid's file at its first fix, and in each new cell of 28 km.

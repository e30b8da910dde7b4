# NMEA stated times that were hours old after a suspend

**Found by:** the tester `apps`, a model.

**How it showed:** After a suspend of 8 h, the port sent a ZDA for each hour that had passed, and gpsd gave them to NTP, up to 7 h behind.

**Cause:** The sequencer writes at most an hour of `missed` lines in one call. The port took the last line of each call for the present. It had the same mistake in the other direction: at its end it dated the next epoch, up to a second early.

**Fix:** One rule: an epoch has its date only from its end until the next one is due. Invalid sentences now go through the timed send that valid ones use, and the undated form takes their place when they are late. The last words of a port are undated too.

**Test:** `Publishing.NmeaStatesNoOldTimeAfterANightsSuspend` and `Publishing.NmeaPortThatEndsDatesNoEpochThatIsYetToCome`.

**Cost:** One timer for each invalid epoch.

**What failed:** Skipping to the last hour in the sequencer was set aside on paper. It would take lines from the library's users, and a suspend between that call and the send would still give an old time.

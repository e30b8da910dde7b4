# After a restart, gpsd gave NTP times that were hours ahead

**Found by:** a model that read public reports on other NMEA sources.

**How it showed:** Across a restart at 08:00, gpsd 3.22 handed NTP times that were 16 and 24 h ahead, and then none, since it passes on only later times.

**Cause:** gpsd merges the time of every GGA, valid or not, into the last date that it saw, and takes an earlier hour for a passed midnight. It reads no date from an
invalid RMC. So the undated sentences, at 00:00:01, moved it to the next day. The same guess spoils the first GGA after any gap that crosses a midnight.

**Fix:** No sentence leaves gpsd to guess. Each dated epoch begins with ZDA. The undated GGA ends after seven fields, so gpsd passes over it as too short,
while a reader that looks at the quality still finds 0. A first GBS begins that epoch for gpsd.

**Test:** `Gpsd.StatesOnlyTrueTimesAcrossRestartsAndGapsOfDays`, against a real gpsd 3.22. The source of 3.28 was read, and not run.

**Cost:** 38 bytes an epoch. A parser that demands all of GGA's fields passes over the undated one too. When the daemon ends, the next epoch's invalid sentences
still leave at once, so NTP gets one time that is up to a second early.

**Rejected, by reading gpsd's source:**

| Undated GGA | Why not |
|---|---|
| An empty time, as receivers send | gpsd then [reports fixes before their bounds](clients-13-gpsd-keeps-a-dead-fix.md) for good |
| An empty time and an empty quality | gpsd accepts it, but a reader that compares the quality with 0 takes it for a fix |
| None | A reader of GGA alone would keep a dead service's fix |
| The wall clock's time | The clock may be wrong, and gpsd would hand it back to NTP as the satellites' time |

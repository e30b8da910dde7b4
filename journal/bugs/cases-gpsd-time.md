# After a restart, gpsd gave NTP times that were hours ahead

**Found by:** a model that read public reports on other NMEA sources.

**How it showed:** Across a restart at 08:00, gpsd 3.22 handed NTP times that were 16 and 24 h ahead, and then none, since it passes on only later times.

**Cause:** gpsd merges the time of every GGA, valid or not, into the last date that it saw, and takes an earlier hour for a passed midnight. It reads no date from an
invalid RMC. So the undated sentences, at 00:00:01, moved it to the next day. The same guess spoils the first GGA after any gap that crosses a midnight.

**Fix:** No sentence leaves gpsd to guess. Each dated epoch begins with ZDA. An undated epoch's ZDA has the year 1900, which gpsd takes for no date.

**The first fix made a worse bug.** It cut the undated GGA short, so that gpsd passed over it, and began that epoch with a GBS. gpsd then forgot the fix, as `?POLL` showed, but sent its watching readers nothing:
it reports at the sentence that ends an epoch only if that sentence brings data, and a GBS brings none unless its time is that of the last GGA or ZDA. After a kill of the NMEA process, `gpspipe -w`
got no report until the next daemon had named an epoch, 7 s later, and would have got none at all from `--retract`. The tests had asked only by `?POLL`. A model that tested the release found it by recording the stream.

**Test:** `Gpsd.StatesOnlyTrueTimesAcrossRestartsAndGapsOfDays`, and `Gpsd.TellsAWatchingReaderThatTheFixIsTakenBack`, against a real gpsd 3.22. No other release was run.

**Cost:** 38 bytes an epoch. A reader that sets a clock from any ZDA must refuse the year 1900. When the daemon ends, the next epoch's invalid sentences
still leave at once, so NTP gets one time that is up to a second early.

**Rejected, by reading gpsd's source or by trial:**

| Undated GGA | Why not |
|---|---|
| An empty time, as receivers send | gpsd then [reports fixes before their bounds](clients-13-gpsd-keeps-a-dead-fix.md) for good |
| An empty time and an empty quality | gpsd accepts it, but a reader that compares the quality with 0 takes it for a fix |
| After a ZDA of 1970 | gpsd adds two rollovers of the week, and reports the year 2009 |
| None | A reader of GGA alone would keep a dead service's fix |
| The wall clock's time | The clock may be wrong, and gpsd would hand it back to NTP as the satellites' time |

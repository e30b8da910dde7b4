# An abrupt start raised the latch of a device that never lost its signal

**Found by:** the developer `track`, a model.

**How it showed:** Of eight strong riders who started at 30 m/s, seven raised the latch of clause (b) for good, with a fix in nearly every second. In a crowd without witnesses that is a bound of 10 km.

**Cause:** The start left the first sightings a little off the track. While the track waited for three of them, it counted their seconds as blind, and kept the old velocity. Each second added 130 m to the jump that it could not exclude.

**Fix:** Such a sighting counts as any window that shows most satellites: for 22 m, and with its velocity.

**Test:** `OwnSignalTest.AnAbruptStartThatCostsOneWindowHidesNoJump`.

**Cost:** None known.

**What failed:** Nothing was tried and dropped.

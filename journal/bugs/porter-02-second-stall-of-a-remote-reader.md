# A remote reader's second stall gave it 19 old fixes

**Found by:** the tester `porter`, a model.

**How it showed:** A first stall gave three. A reader with a buffer of 1 MiB got 24 in its first.

**Cause:** The daemon padded each `missed` line to a fix's length, to see whether the stall went on. The reader then read a long backlog at once, and Linux enlarged its buffer for that.
It offers the same window for as long as it has spare room.

| First stall, in lines | 3 | 6 | 8 | 15 |
|---|---|---|---|---|
| The buffer after it, with padding, KiB | 128 | 146 | 287 | 1,140 |
| Old fixes in a second stall of 20 | 3 | 3 | 6 | 20 |
| The buffer without padding | 128 | 128 | 128 | 128 |

**Fix:** No line is padded. A backlog lasts until the window has its room back, and after ten epochs of it the reader is dropped, as a local one is after 1.5 s.

**Test:** `RemoteReaders.OneThatStallsAgainAndAgain…`.

**Cost:** A sound reader whose kernel lowers its window for good loses ten fixes, and must reconnect.

**Still open:** A reader that asks for a large buffer, or reads NMEA, [shows no stall at all](open-stalled-reader-on-another-machine.md).

**What failed:** Short lines under the old rule let five fixes through, since a rounded window often does not fall for them.

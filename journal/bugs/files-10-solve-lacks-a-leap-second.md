# `solve`'s lines lacked a new leap second

**Found by:** the tester `files`, a model.

**How it showed:** With 19 leap seconds in the header, exported points were one second late. A header with TAI's count of 37 moved
the epochs by 19 s.

**Cause:** The hand-made line had no `unlisted_leap_seconds`. The parser took any count.

**Fix:** The line is the daemon's. A count of 37 or more is named and passed over.

**Test:** `SnapshotCommands.ALineCarriesALeapSecondThatOnlyTheFileKnows`, and
`Rinex.TheHeaderCanTellOfALeapSecondThatTheTableLacks`.

**Cost:** None.

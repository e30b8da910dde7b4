# Two epochs had the same UTC at a leap second

**Found by:** The tester `clients`, a model.

**How it showed:** Across a leap second, two fixes were labelled 00:00:00. With a leap second that only the navigation file
announced, several lines were a second off.

**Cause:** The date came from `gmtime_r`, which has no second 60. The count of announced leap seconds was taken at the
assistance's time, and not at the output's.

**Fix:** `set_leap_seconds` works out the count for each output's own instant. A leap second is written as second 60, and is read
back from the line for an export. The step of a recording's assistance at that instant is a fault of the assistant, and has its
own fix.

**Test:** `Export.LeapSecondIsSecondSixtyWhetherListedOrAnnounced`.

**Cost:** A reader's date parser must take second 60, as RFC 3339 and NMEA allow. While the daemon is down, the library cannot
know of an announced leap second.

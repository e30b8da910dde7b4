# A false count of leap seconds moved UTC in silence

**Found by:** a model that read public sample files.

**How it showed:** With `LEAP SECONDS` 20 in a file of March 2024, `utc` was 2 s off, with no message.

**Cause:** Any count from 19 to 36 was believed at any date after 2017. The table said when its last leap second was, but not until when it was complete.

**Fix:** The table has an expiry, as the IERS's list has. A count may differ from it by one for each half year since. That is tested where the count is used, so it
also holds for announcements and for a driver's navigation data. An impossible count is named and not used. A possible one is used and named, since nothing else can check it.

**Test:** `Rinex.MoreLeapSecondsThanThereCanHaveBeenAreNamedAndNotUsed` and `SnapshotCommands.AFalseCountOfLeapSecondsIsNamedAndMovesNoTime`.

**Cost:** Three tests had staged a nineteenth leap second in 2024, and now do so after the expiry. Leap seconds at the end of other months are allowed by the ITU, but have never been used.

**Rejected:** Allowing one more than the table at any date would have kept those tests, and left a count of 19 in 2024 wrong.

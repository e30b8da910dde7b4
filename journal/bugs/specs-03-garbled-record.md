# One garbled record refused a whole navigation file

**Found by:** the tester `specs`, a model.

**How it showed:** A published file has BeiDou records with a toe of more than a week. `solve` and `canopyd` exited 2, even with
`--systems G`.

**Cause:** The toe, the date and the PRN failed the file, where every other impossible value drops only its record.

**Fix:** A record with an impossible toe becomes no orbit at its clock's time, so it is dropped and named, and still warns if it
is unhealthy. One with an impossible date or PRN is passed over, and its line is named.

**Test:** `Rinex.AGarbledRecordCostsOnlyItself`.

**Cost:** None.

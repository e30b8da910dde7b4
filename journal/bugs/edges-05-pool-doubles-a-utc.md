# `pool` gave two epochs one UTC at a leap second

**Found by:** the tester `edges`, a model.

**How it showed:** Across an announced leap second, its lines read 23:59:59, 00:00:00, 00:00:01, 00:00:01. `solve` also moved the
assumed time of a stream's later snapshots by a second.

**Cause:** `pool` dated its lines by itself, and missed the fix of `clients-09`. `solve` took each snapshot's offset for UTC.

**Fix:** `pool` calls `client::set_leap_seconds`. `solve` takes a stream's leap seconds at its start.

**Test:** `Pooling.AnAnnouncedLeapSecondIsSecondSixty`. The change to `solve` has no test of its own.

**Cost:** None.

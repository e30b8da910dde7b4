# The audit of promises failed sound runs in four ways

**Found by:** the audit itself, on 518eafaf with the seed 91101, on five cores of its own.

**How it showed:** `synced_in_its_epoch` broke once in 447,397 cases, `restart_at_a_new_epoch` twice in 244, `nmea_tells_of_a_pause` once in five, and `status_agrees` in up to a fifth of all answers.

**Cause:** None was the product's.

- The runner collected a daemon's syncs when it sent a datagram or a line of truth was due. A device that left in between lost its last.
- A kill came late, and the device left before it logged again. The audit took the longest silence for the restart, though both grids were in one segment.
- A daemon was paused just after a restart. Its port said in every second that it had no fix, but without a date, and the audit skipped those sentences.
- The status rounds a strict bound of over 1 km, as its manual says. The audit still wanted the exact one.

**Fix:** The runner collects syncs when a device has gone and when the run ends. A restart must fall between two segments. An undated sentence counts as taking a fix back. The audit rounds as the manual says.

**Test:** `test_a_late_kill_is_no_restart_within_one_segment` and `test_the_status_may_round_only_a_wide_bound`. The kept records of the runs pass the three mended checks. The other two changes have no test of their own.

**Cost:** None to a device.

**What failed:** A test of the last syncs with `--solo` passed without the fix, since only a pooling device syncs between its datagrams. With pooling, a kill during a slow sync would fail it by chance, so it was dropped.

# An unhealthy satellite returned under its older record

**Found by:** the tester `inputs`, a model.

**How it showed:** An upload replaced G04's record for 10:00:00 by an unhealthy one for 09:59:44. From 10:00 on, G04 was in 101 of 102 fixes, by file and by bulletin. With one reflection as well, `solve` broke its bound by 2.1 times.

**Cause:** The selection took a later `toe` for "sent later". An upload's `toe` lies just before that of the record it replaces. The parser dropped RINEX's transmission time.

**Fix:** Vetting turns every record that was sent before a warning with an earlier `toe` into a warning. The order comes from the transmission times, or from the upload's offset, and either is enough.
A warning that was sent sooner than its `toe` suggests counts from when it was sent.

We chose this over carrying the time in each record. The bulletin's format stays as it is, devices of the last release get the right answer from a new signer, and a device's older file cannot bring the record back.

**Test:** `Selection.AWarningEndsTheRecordsThatWereSentBeforeIt`, `Orbits.CarryNoRecordThatALaterWarningHasEnded`.

**Cost:** None for files without warnings. A wrong transmission time can only leave out a satellite that had a warning within eight hours.

**What failed:** Nothing was tried before this. A satellite that an upload sets healthy again still waits until its warning is no longer the nearest record.

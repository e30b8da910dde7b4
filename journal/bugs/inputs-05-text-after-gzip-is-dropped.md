# A plain navigation file behind a gzipped one was dropped

**Found by:** the tester `inputs`, a model.

**How it showed:** Today's records were never read, so an unhealthy satellite was in 4 of 4 fixes, with no message.

**Cause:** `gzread` ignores whatever follows the last gzip member.

**Fix:** Each member is inflated by itself, and all else is read as text, in any order.

**Test:** `Rinex.ReadsPlainAndGzippedFilesJoinedInAnyOrder`.

**Cost:** A gzipped file is held in memory beside its text.

**What failed:** Nothing.

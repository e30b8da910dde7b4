# No fix could be replayed once the audit file passed 2 GiB

**Found by:** the tester `stress`, a model.

**How it showed:** After the equal of four days with `--audit`, `replay` took 4.2 GB of memory and failed the newest fix.

**Cause:** The file was read whole, three times, under a limit.

**Fix:** It is read once, in pieces of 8 MiB.

**Test:** `Audit.FindsEachRecordOnceInAFileOfAnySize`.

**Cost:** A replay still reads the whole file, so its time grows with the file.

**Tried:** Nothing else was tried.

# A slow file system under the member list stopped every fix

**Found by:** the tester `upkeep`, a model.

**How it showed:** With each `stat` taking 2.5 s, every epoch was `missed`.

**Cause:** The files' stamps were taken on the device's thread.

**Fix:** The thread that reads the files takes the stamps too.

**Test:** None of its own: the tests of `Keys` and `Revocation` cover the new path, and the tester's script the stall.

**Cost:** A short-lived thread every 2 s. Not measured.

**Tried:** Nothing else was tried.

# A daemon could not start beside a half-copied list

**Found by:** the tester `upkeep`, a model.

**How it showed:** After a cut copy of `members`, or damage to its record, every start exited with 2, and the device had no
position.

**Cause:** Only a running daemon survived an unusable file.

**Fix:** It starts without peers, names the cause, reports `members_old` and gives its own fixes. A key that is unusable, or a
list that is absent, is still an error of the setup.

**Test:** `Keys.ADaemonStartsWithoutPeersBesideADamagedListOrRecord`.

**Cost:** A wrong `--members` is no longer an exit code, but a message and a problem in the status.

**Tried:** Nothing else was tried.

# A daemon that ran as nobody in a user namespace admitted every local user

**Found by:** the tester `socket`, a model.

**How it showed:** An unrelated user of the host read the fixes of a daemon in a rootless container.

**Cause:** The kernel gives the overflow id for every user that a namespace does not map, and that was the daemon's own.

**Fix:** Unless the namespace maps every id, the overflow user and group are never admitted.

**Test:** `Admission.InAUserNamespaceTakesNoOutsiderForTheOwnUser`.

**Cost:** In such a namespace the daemon and its readers need another user than `nobody`.

# An app that only runs in the readers' group is refused over TCP (open)

**Found by:** the tester `socket`, a model.

**How it showed:** A process that had the group from its service's unit was refused on the default port, and admitted on a Unix socket.

**Cause:** The kernel shows only the user of a TCP socket.

**Fix:** None. The manual now says which port admits whom.

**Test:** `Admission.Open…`, an expected failure.

**Cost:** None.

**What failed:** Finding the process by its socket's inode needs the right to read other users' descriptors, which the service lacks. It was not built. Nor was admitting every user that has some process in the group: one set-group-id program would then open the position to all who may run it.

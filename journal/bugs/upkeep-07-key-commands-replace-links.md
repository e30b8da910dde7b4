# The key commands replaced symbolic links

**Found by:** the tester `upkeep`, a model.

**How it showed:** With `members` and `operator.key` as links, the published list kept its revision, and the new key was written
to the local disk.

**Cause:** The draft was renamed over the link.

**Fix:** The link is followed. `roll --operator-key` also says that the backup must be made again.

**Test:** `Keys.TheCommandsWriteThroughLinks`.

**Cost:** None.

**Tried:** Nothing else was tried.

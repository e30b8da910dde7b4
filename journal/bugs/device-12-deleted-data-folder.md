# After its data folder was deleted, a daemon ran on without fixes

**Found by:** the tester `device`, a model.

**How it showed:** After `rm -r log; mkdir log`, every epoch was `no_fix`, and `canopy status` could not find the daemon.

**Cause:** The log, the lock and the status socket all belong to the folder's inode.

**Fix:** The daemon notices within 2 s, names the cause and exits with 2, so that its service starts it on the new folder.

**Test:** `Daemons.OneWhoseFolderIsDeletedSaysSoAndExits`.

**Cost:** A daemon that was started by hand must be started again.

**Tried:** Opening the new folder in place would also have to move the lock and the socket, and to check whose log it holds, all
of which a start does.

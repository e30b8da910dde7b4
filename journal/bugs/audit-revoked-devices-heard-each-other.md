# Two revoked devices went on hearing each other

**Found by:** [the audit of promises](../testing/promise-audit-on-a-crowded-machine.md), once, on an overloaded machine.

**How it showed:** About 3 s after two devices were revoked, a fix of one had the other's grid.

**Cause:** `canopy keys revoke` deletes the key files of the revoked devices, and the audit's daemons read theirs from the operator's folder. A daemon read its key file and the list together, and kept its old keys if either failed.
So those two never read the list that revoked them. Only a neighbour's notice stopped them, and on that machine it came late. This was read from the code and shown by the test. The run itself was not kept.

The kind is wider than the audit's: any running daemon whose key file was lost or damaged obeyed no later list, and went on hearing the devices that it revoked until a notice came.

**Fix:** The watcher keeps the key file that its keys came from. If the file cannot be read and the list has changed, it reads the list with that copy. It still reports the file, and tries it again every 2 s. `canopy keys revoke` now says that it deletes key files.

**Test:** `Keys.ADaemonWhoseKeyFileIsGoneOrDamagedStillObeysANewList`.

**Cost:** One more copy of the device's secret in memory.

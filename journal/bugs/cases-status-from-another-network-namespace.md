# From another network namespace, `canopy status` said that no daemon ran

**Found by:** a model that read public reports.

**Cause:** The status port is an abstract socket, and each network namespace has its own names for those.

**Fix:** The daemon holds a read lock on its folder whose offset is its namespace's number. `canopy status` asks for that lock without taking one, and connects from inside that namespace.
Without the right to enter, it says where the daemon is.

**Test:** `Daemons.StatusReachesOneInAnotherNetworkNamespace`.

**Cost:** One descriptor. A container beside the daemon's gets the true message, but not the status. `--metrics` serves that case.

**Rejected:** A socket inside the folder reaches everywhere, but outlives a killed daemon, and Python's `copytree` and C++'s `copy` fail on it. Trying the folder's own lock could make a starting daemon
refuse its folder. `/proc/locks` hides the locks of other process namespaces.

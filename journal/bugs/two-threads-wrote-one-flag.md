# Two threads wrote the multicast socket's flag of failure

**Found by** a model that read the thread which [ends a busy device's calls](slow-devices-call-too-widely.md). Neither fault was seen in a run.

**Cause.** Sending took no lock, and wrote the flag that a failed join on the other thread also writes. A failure could so be lost, and the groups not joined again.
That thread also read beacons without noting that the socket was alive, so a device that was busy for 5 s could leave and join all its groups.

**Fix.** Sending on that socket takes the lock, and both threads note what they read. There is no test, since no test here can force the order of two threads.

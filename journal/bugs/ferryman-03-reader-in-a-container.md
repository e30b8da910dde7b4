# A paused gpsd in a container serves old fixes (open)

**Found by:** the tester `ferryman`, a model.

**How it showed:** gpsd ran in another network namespace of the daemon's machine. After a pause of 20 s it served 18 old fixes. The manual excepted only other machines.

**Cause:** The kernel shows a process only the sockets of its own namespace. A reader of datagrams sends nothing back, so the daemon has the same inputs as under a prompt one.

**Fix:** None. The manual now names the case. It is [the stalled reader on another machine](open-stalled-reader-on-another-machine.md), whose tests use just such a namespace.

**Test:** `RemoteReaders.OpenOneThatStalls…`.

**What was weighed, and not built:** `setns` needs privileges that the daemon must not have. `/proc/PID/net/udp` shows another namespace's queues without them. But the daemon would have to search all processes and guess whose address it sends to, since containers' addresses repeat. It sees no such process if it runs in a container itself.

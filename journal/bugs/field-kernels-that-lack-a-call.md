# The ports failed silently on kernels that lack a call

**Found by:** a model that rebuilt public reports about other daemons.

| The kernel lacks | How it showed | Fix |
|---|---|---|
| UDP socket diagnostics, which are off by default | An NMEA reader that stalled for 8 s found eight old fixes in place of two | The reader's queue is read from `/proc/net/udp` |
| All socket diagnostics | Root was refused on the TCP port | The reader's user and queue are read from `/proc/net/tcp` |
| `close_range`, before 5.9 | With `--nmea`, SIGTERM hung, and the port's process kept the data folder locked | `closefrom`, which has a fallback |
| `tcpi_snd_wnd`, before 5.4 | The guard for remote readers read zeros, and so never acted. This was read, not run | The size of the answer is checked, and the daemon warns at its start |

**Cause:** Each call's failure looked like an ordinary answer. Without a protocol's diagnostics, a lookup even fails with the same error as for a socket that does not exist. Only a listing tells the two apart, so one is asked for whenever a lookup finds nothing.

If `/proc` has no list either, the daemon names what is missing. The other recent calls in the source are `memfd_create` and `renameat2`, from 3.17, and `SO_PEERGROUPS`, from 4.13, whose failure only refuses a reader.

**Tests:** `OldKernel.*` fail these calls with a seccomp filter, as a container's profile does. Four of the five failed without the fix. The fifth guards against the fallback taking another socket on the port for the reader.
No old kernel was booted.

**Cost:** One more question to the kernel for each lookup that finds nothing. `/proc` cannot say which of several sockets that share a port gets a flow, so there a stall of any of them counts.

**Set aside:** A warning alone. Most small boards lack UDP diagnostics, and would have lost the guard.

# After a suspend, the library handed on an old fix

**Found by:** The tester `reader`, a model.

**How it showed:** A daemon and `canopy watch` slept for 10 s on a ride. On waking the client got a fix about 200 m behind, and
then `missed` lines that were each 10 s late.

**Cause:** The library tested deadlines on `CLOCK_MONOTONIC`. Even behind a [mended daemon](device-03-fix-after-a-suspend.md), a
line that waits in the socket over a suspend would pass that test.

**Fix:** The library keeps all its times on `CLOCK_BOOTTIME`, and reads `due_boottime_ns`. `expect` and `arrival_ns` still speak
`CLOCK_MONOTONIC`.

**Test:** `Socket.FixThatWaitedInTheSocketOverASuspendIsMissedAndSoAreTheEpochsSleptThrough`.

**Cost:** A recording that plays through a suspend resumes at epochs that the library has by then reported as `missed`, so the
client gets nothing for as long as the machine slept. A client that reads only `due_monotonic_ns` still cannot see that a line
waited in its own socket.

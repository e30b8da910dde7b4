# The client library wrote `missed` for fixes that came in time

**Found by:** the tester `auditor`, a model.

**How it showed:** After a restart in a weak pool, the library wrote `missed` 3 to 50 ms after a window. That epoch's fix came at about 180 ms, and was dropped.

**Cause:** A device with its time from peers states deadlines that are 0.2 s early, until its own signal confirms the time. The library counted on from the latest
stated deadline, though it had had later ones, and each of them is safe.

**Fix:** For 60 epochs it keeps its count when a line's deadline is 30 ms to 1 s earlier. Each output is still held to its own stated deadline.

**Test:** `VagueDeadline.AfterARestartCostsNoLaterFix`. It failed before the fix, and passes with it. The reproducer depends on chance: in one run each it showed
no such fix, with the change or without it. The cause was read from the tester's records.

**Cost:** If a recording's deadlines really move earlier by under a second, `missed` lines of the next minute come late by that much.

**What is left:** A reader with no later deadline in the last minute, as at a device's first start, can still lose that fix (`VagueDeadline.OpenAtTheFirstStart…`).
The same line from a device that knows the time must be followed by `missed` at its deadline. If the line also gave the latest possible deadline, `missed` would
come late instead.

The tester `verifier`, a model, found that the reproducer's own steps still lose that fix, in 6 of 6 devices: they are restarted with `--sample-delay-s`, and have stated only early
deadlines before (`VagueDeadline.OpenThatARestartEndsCostsNoFix`). Waiting longer for a new connection's first line was considered and not built, since `missed` would then come after the
true deadline whenever a daemon is slow to start.

**What failed:** Stating the deadline before the output. It was built from the device to the library, the NMEA port and the virtual run: on opening an epoch whose deadline was later than the last line's, or before its first line, the daemon sent that
deadline to each reader that had asked for such lines. Six live daemons that were restarted with `--sample-delay-s` still lost six fixes, on a strong and on a weak signal, so it was taken out.

- After a restart, the device learns the time in the same fusion that gives its first fix. That comes about 0.15 s after the old deadline, so until then it has nothing to state.
- Within one process the deadline moved during a fusion too, in both cases that 24 live starts showed. That line leaves by the early timetable and states the later deadline, so no fix is lost. In 23 tests of starts and offset timestamps, no notice moved a deadline by 40 ms.

What is left would need every starting device to answer as early as any earlier process may have, up to 0.5 s, and so to start without most of its peers' grids. The epoch is reported as `missed`, as the promise allows.

**Since [one keeper of time](../system/one-keeper-of-time.md):** Each line now gives its deadline's doubt, and the library waits that out except after a fix. Both open tests pass, and the count of 60 epochs is gone.

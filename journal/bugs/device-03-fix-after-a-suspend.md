# After a suspend, the daemon sent an old fix as timely

**Found by:** The tester `device`, a model.

**How it showed:** The machine slept for 600 s between the end of a window and its output. The fix then left 40 ms before its
stated deadline, 2.8 km from where the device was, with a bound of 60 m.

**Cause:** Every deadline was on `CLOCK_MONOTONIC`, which stops during a suspend, and so does the device's own clock.

**Fix:** `SuspendGuard` watches `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`. An output whose window began before the machine woke is
`missed`. Later deadlines are capped by counting whole seconds on from the last one before the suspend, until a fix or a new
finding of the time bears the device out. The timer that guards the send, the NMEA port and the status run on `CLOCK_BOOTTIME`.
`due_monotonic_ns` keeps its meaning, and `due_boottime_ns` stands beside it.

**Test:** `Publishing.FixWhoseWindowBeganBeforeASuspendIsMissedInBothFormats`,
`Publishing.SuspendEndsTheFixThatNmeaReadersAndTheStatusHold` and `SuspendGuard.*`. They shift the clock. No real suspend was
tried.

**Cost:** Up to two epochs after each wake, and about 32 bytes a line on the wire.

**What failed:** Three designs were dropped on paper. Moving the host's clock to `CLOCK_BOOTTIME` breaks drivers and clients that
read `CLOCK_MONOTONIC`, as the manual told them to. Subtracting the sleep from each deadline counts it twice once the device has
allowed for it, and the library would then run ten minutes ahead. Waiting for `time_shown_at` alone never ends on a recording,
which goes on where it stopped and keeps its lock.

**Since [one keeper of time](../system/one-keeper-of-time.md):** `TimeKeeper` has taken over this rule, and `Keeping.AfterASuspend…` its test.

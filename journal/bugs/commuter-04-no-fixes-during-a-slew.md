# While the clock was slewed, a strong device had no fixes, and some came before their instant

**Found by** the tester `commuter`, a model.

**How it showed.** During a slew of 2.5 s at chrony's fastest rate, 83 ms a second, a daemon had 5 fixes in 30 s on a fast clock and 1 on a slow one. Three came up to 278 ms
before their instant. One step of the clock left 26 and 28.

**Cause.** Five parts took the slewed clock for a steady one.

1. The arrival clock followed a fast clock only two windows later, so the device's present ran ahead of its samples.
2. The assistance stepped alike in each second, which the time solver takes for lost samples.
3. The keeper of time took the origin's move over 6 s for a loss.
4. On a slow clock, it took up to 1.3 s of the slew off each deadline, which is more than the device's margin.
5. A client gave an epoch up one fast second after the last deadline.

**Fix.** `SlewFollower` moves the origin with a fast slew at once, while the arrivals show that the hardware's clock is the steady one. `SlewFilter` keeps such a slew out of
any front end's assistance, and gives it as one step at its end. The keeper excuses a move that is in step with the slew, and allows only for the slew since its last
prompt reading. A client waits longer by the slew beyond 12 ms a second.

**Tests.** `LiveHosts.KeepTheirFixesWhileTheClockIsSlewed`, `ArrivalClock.StaysWithTheSamplesThroughoutAFastSlew`, `ArrivalClock.ASlewThatMakesUpForAWrongHardwareClockMovesNothing`
and `SlewFilter.*`. On eight seeds, at 8.3% and 1.2% either way, all 20 fixes of a slew came. No real clock was slewed.

**Cost.** The end of a slew costs 2 to 9 fixes, since it is a step. Until then the assistance keeps the error that the wall clock had when the slew began.
A slew is followed only from 4 s after the first sample.

**What failed.** The first three fixes alone gave fewer fixes than none, since a device that no longer answered early missed the client's deadline.

**Not mended.** On a clock that is slewed slow, a client's own `missed` for a silent daemon comes late by the slew since the last line.

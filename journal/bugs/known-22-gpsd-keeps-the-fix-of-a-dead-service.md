# gpsd kept the last fix while the whole service was dead or frozen

**Found by:** a model that read the journal, and the testers `clients` and `porter`, both models.

**How it showed:** With the daemon and its NMEA process both killed or both stopped, gpsd answered with the old position in mode 3
until one of them ran again. So it did while only the NMEA process was frozen.

**Cause:** gpsd never ages the fix of a source of datagrams, and only those two processes could speak.

**Fix:** The supervisor outlives both, so it speaks. The unit runs `canopyd --retract` after every stop, which needs no file but the
config. The NMEA process feeds systemd's watchdog, so a freeze becomes a stop after 5 s. A running daemon speaks for a frozen port.

**Test:** `Gpsd.ForgetsTheFixOfAKilledServiceByTheUnitsLastCommand` runs the unit's own line against a real gpsd, 3.22 or 3.27.
Also `Publishing.DaemonTakesBackTheFixOfAnNmeaPortThatIsFrozen` and `Publishing.NmeaPortFeedsTheServicesWatchdog`.
The unit passes `systemd-analyze verify`, but was not run under a live systemd.

**Cost:** A frozen service's fix stands for up to 5 s. Without a supervisor, it still stands until a daemon runs again.

**What failed:** Nothing in the kernel sends a datagram for a dead process: a corked one is dropped on close, and a timed one needs a
queueing discipline that loopback lacks. This was thought through, not tried. `WatchdogSec` in the unit would need the daemon to feed
it, and a slow disk at the start would then keep the service from ever starting.

**Without a supervisor,** a SIGSTOP of both processes is mended too. The NMEA process has a kernel timer send it SIGCONT every 250 ms, which ends a stop though no
process runs. `Gpsd.ForgetsTheFixOfAStoppedServiceWithoutASupervisor` fails without it.

**Still open** where both are killed, or frozen with their cgroup: `Gpsd.OpenForgetsTheFixOfAKilledServiceWithoutASupervisor`. No code of the service can run then. Its twin is
`Gpsd.KeepsTheFixOfAnySourceUntilADatagramTakesItBack`: a sound source whose datagrams are lost gives gpsd the same input, and even closing the socket tells gpsd nothing. Only a
supervisor, or a gpsd that ages its sources, ends it. A third process would only move the case to three, and a linked timeout of io_uring is cancelled with its process.

**Checked later:** Each of the three tests fails with its part undone: the retraction, the daemon's stand-in, and the feeding of the watchdog.

## A third process

The argument against it was wrong for the usual cases. Both processes die together because they share a name, a program and a command line, which `pkill` and `killall` go by.
`LastWords` starts a shell that shares none of these. It waits for a pipe from the NMEA process to close, and then writes invalid sentences to a connected socket.

**Test:** `Gpsd.ForgetsTheFixOnceTheDaemonAndItsPortAreKilled`, which is the former expected failure. The open test now kills the shell too, as the end of a cgroup does.

**Cost:** One sleeping shell for a daemon that sends NMEA by UDP. Its socket keeps the source address that it had at the start.

## What the kernel and gpsd can do by themselves

These were tried on Linux with gpsd 3.22, for the case in which no process of the service runs.

| Attempt | Result |
|---|---|
| A corked datagram that waits in the socket | Never sent once its process is killed |
| A datagram with `SO_TXTIME` 1.5 s ahead | Loopback delivers it after 1 ms. With a queue that held it, it could not be recalled, and would take back every sound fix |
| A TCP source, killed | gpsd forgets the fix within 2 s. It came back to a source that was down for 5 s, but not to one that was down for 20 s |
| A TCP source, frozen | gpsd still has the fix after 6 s |

So TCP trades a stale fix after a kill for none at all after a longer stop, and does nothing for a freeze. Any cure must run outside the service.

# Readers that know no deadline

## Problem

The client library drops a late fix, but an NMEA reader cannot: a sentence has no deadline in it. I paused the daemon for 2 s
at the moment that a JSON fix arrived, 20 times, with one NMEA reader that kept up and one that never read.

| | Release 0.1 | Now |
|---|---|---|
| Valid sentences sent 2 s late | 4 of 20 pauses | 0 |
| Pauses during which the reader was told of no fix | 0 of 20 | 20 |
| Old epochs that the stalled reader found | 77, one for each second | 2, then the end of the stream |

## The gap between looking at the clock and sending

Release 0.1 looked at the clock once, and then sent to both ports. Looking again before each send makes the gap some microseconds
wide, and I did not stop there, because a reader that reacts to one port wakes at just that moment. Only the kernel can close it.
`sendmsg` reads the message's length from memory, and the kernel runs a pending signal handler before a paused thread goes on. So
a timer at the deadline sets the length to zero. That costs a few system calls an epoch. The test stands a sleep where the pause
would be.

## Who speaks while the daemon is paused

gpsd keeps its last position for as long as it hears nothing, and a thread is paused with its process. A `canopy watch --nmea`
beside the daemon would do, but the default port would stay unsafe. So the daemon forks the port's server, which is an ordinary
client with the library's sequencer. It leaves the process group, since Ctrl-Z pauses a whole one, and it closes the lock on the
data folder. If both are frozen together, as in one cgroup, nothing speaks, but nothing late is sent afterwards either.

## Seeing that a reader is behind

A full socket was the old sign, and a TCP socket on loopback holds over a minute. A small send buffer does not help, since the
text waits in the reader's own buffer, already acknowledged. The kernel's socket diagnostics give that queue's length for a reader
on the same machine. Text cannot be taken back once it is there, so a stalled reader keeps what it was sent in time. The limit is
1.5 s and not one epoch, so that a reader which polls once a second stays. My own measuring script was the first reader to be
dropped: it did not read while it waited for a fix.

## What gpsd claims

I fed gpsd 3.22 made-up sentences in many orders, with a bound of about 100 m and a dilution of 1.1.

| Order | What gpsd reported |
|---|---|
| Release 0.1: RMC, GGA, GSA, GSV, GST, GBS; no GBS without a fix | Right until the first epoch without a fix. After it, every fix twice, first with `epx` 13 m. The first such epoch was not reported at all |
| GBS first, or just after RMC | `epx` 13 m in every steady report |
| GBS first and last | An extra report with no mode in every epoch |
| GBS last in every epoch | One report an epoch, with the right `epx` |

I had guessed that the bounds came too late in the epoch. The cause was that gpsd learns which sentence ends an epoch, and never
forgets one. That left `eph`, which many programs show as the accuracy. It is 19 m times the horizontal dilution whatever GBS
says, and Garmin's PGRME did not change it. Empty dilutions made gpsd compute its own. So the dilutions are raised to match the
bounds, though they then no longer describe the geometry alone. The test with the real gpsd then still failed, by up to 30 m: with
RMC first, `eph` is from the dilution of the epoch before. GGA now comes first.

## A wrong wall clock

I planned two guards in the daemon: no line on a live pipe before the first fix, and a stepped wall clock replaced by the time of the
last fix. Neither was built. Once the device named its epochs from the signal, a restart 10 s back repeated no epoch and no grid,
with the disk kept or empty, and a step of 1 s cost four epochs. The daemon only names the cause.

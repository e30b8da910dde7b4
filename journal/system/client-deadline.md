# Who enforces the deadline

## Problem

An output must arrive within 250 ms or be reported as missed. The process that fails is the worst placed to say so.

## Options

I read the raw port of 60 daemons for 90 s, and paused another for 10 s, on a 32-core machine with a load of about 22.
The raw port is the first design, and the library the second.

| | The daemon alone | The client too |
|---|---|---|
| `missed` during a 10 s pause comes after its deadline by | 1.0 to 9.3 s | 0.4 to 1.8 ms |
| Late fixes handed to a reader that waits on the socket | 0 of 5,403 | none |
| To one that looks every 33 ms | 0 of 5,349 | none |
| To one that looks every 100 ms | 3,025 of 5,349 | none: they become `missed` |

The counts on the left are fixes read after the deadline that they carried; the library turns exactly those into
`missed`. The last row matters most: the daemon was on time with every one of them, and they went stale in the socket.
A prompt reader had 61 ms to spare at the median and 44 ms at the least.

## Which clock

The client could work the deadline out from the epoch's number and its wall clock. That clock may be 20 ms off, a third of
the margin, or stepped by an hour. Counting a second from the last arrival would let one late line move every later
deadline. Neither was built. Only the device knows GPS time and how well it knows it, so each line carries its own
deadline on the machine's monotonic clock, and the client adds whole seconds to the latest one while the device is
silent. The price is that the library works only on the daemon's machine.

## Wrong guesses

At first only a late *fix* became `missed`, since a late `no_fix` has no position to go stale. The independent checker
fails any late line, and it is right: a caller waiting to fall back to another source needs the bad news on time too.

I also converted each deadline from the oscillator to the monotonic clock at the moment of sending. An independent audit
of the raw port found 30 of 943 lines whose deadline was late by the size of a backward clock jump: the device had
reckoned it before the jump. The device learns of a jump from its next assistance, so each assistance now carries the
clock as it stood, and a deadline is the earlier of the two readings. A second audit showed that this is not enough for
a jump of 20 ms: 12 of 2,819 deadlines were still late for an epoch or two. So for 10 s after any jump back, as much of it as
the assistance's error could hide comes off every deadline.

## Slow clients

The daemon keeps no queue for a client. If the kernel's buffer will not take a whole line, everything in it is many
epochs stale, so the client is disconnected, and the library reconnects.

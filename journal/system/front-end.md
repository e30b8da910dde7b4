# Getting samples into the daemon

## Problem

A device takes 4 MB of samples a second from another process, which must go on while the daemon is paused, killed or
restarted, as hardware does. The budget is 12 ms of CPU a second for the daemon and 13 ms for its world.

## The race

One writer and 40 readers, in real time for 8 s. Readers wake ten times a second and touch every cache line. The figures
are milliseconds of CPU for each device-second, in two runs on a loaded 32-core machine. The code is in commit 6288d94
(`bench/frontend`).

| Transport | Delivery | Writer | Reader |
|---|---|---|---|
| Ring in shared memory | 1 ms | 1.1, 1.3 | 0.6, 0.7 |
| | 50 ms | 0.5, 0.5 | 0.6, 0.6 |
| Pipe of 1 MB | 1 ms | 3.0, 2.7 | 2.9, 3.4 |
| | 50 ms | 1.9, 0.9 | 3.3, 2.8 |
| Unix stream socket | 1 ms | 5.3, 3.1 | 3.9, 3.6 |
| | 50 ms | 2.8, 0.6 | 1.9, 2.1 |

A stream costs the reader 1.3 to 3.3 ms more, as much as the whole correlator (2.2 ms). It also fails worse. Its writer
must block or drop when the reader pauses, the reader resumes on stale bytes, and a gap needs framing.

## Choice

A ring of millisecond frames, each tagged with its index, correlated where it lies. The writer never waits, so it can
overwrite a frame under a stalled reader. A frame from 640 ms later holds the same codes, shifted by up to a few chips,
and would pass for signal. So the reader checks after each correlation whether the writer has lapped it, and if so counts
the block as lost.

The writer may run 200 ms ahead, which lets the world generate in long batches. The daemon sees a frame only once its
oscillator has passed it. With no arrival to wait for, the daemon makes about 34 system calls a second with 59 peers.

## Radios that only have a pipe

A thread inside the daemon fills the same ring, so the device has one path. The hard part is time: a pipe has no
timestamps, and a radio drops buffers without saying so. A frame can be late but never early, so the clock follows the
earliest arrival in each 2 s. In a simulation with 64 ms buffers, 30 ms of jitter and 100 ppm of drift, it ended half an
hour within 6 ms.

When even the earliest arrival is 20 ms late, samples were lost. Two designs were weighed and one was built. Keeping the
pure sample count would hold the device's clock still for as long as the loss lasted, and its deadlines with it.
Skipping that many frame numbers keeps deadlines true. Its price is that the ranging radio's timestamps no longer fit,
so with sensors the daemon exits and says why.

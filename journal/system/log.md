# The durable log

## Problem

A grid of about 150 bytes must be durable before it is sent, and it is sent as late as the links allow. Every
millisecond of sync is a millisecond of signal that nobody gets. All devices of a machine sync in the same instant. The
log is read only at a start and by an audit.

## The race

300 processes each commit 170 bytes at the same instant, 24 times after 12 to warm up. The machine had 32 cores and a
load of about 30 from other work, so each ran twice. The rivals are in commit 6288d94 (`bench/store/rivals.cpp`).

| Design | Median, ms | p99, ms | CPU a grid, µs | Written a grid, KiB |
|---|---|---|---|---|
| Segments filled with zeros in one write | 10.0, 12.6 | 22, 27 | 133, 146 | 32 |
| The same, filled a page at a time (shipped; a later run) | 13.2, 12.6 | 19, 18 | 156, 196 | 4.2 |
| Append and `fdatasync` | 11.6, 10.4 | 29, 20 | 186, 136 | 4.5, 4.2 |
| `fallocate`, write and `fdatasync` | 11.0, 12.6 | 18, 21 | 151, 144 | 4.2, 4.3 |
| SQLite, WAL, `synchronous=FULL` | 17.4, 17.1 | 62, 98 | 269, 317 | 10 |
| LMDB | 29.8, 31.7 | 43, 46 | 339, 432 | 19 |

LMDB waits for the disk twice in a commit. SQLite's tail is probably its checkpoints, which I set to every 8 pages so
that its WAL would be reused as in a long run. A larger interval makes them rarer, and was not measured.

## Two wrong guesses

I expected zero-filled segments to beat appending clearly, because their syncs change no metadata. They tie. This disk is
ext4 without a journal, which is the case that favours appending, and I could not measure one with a journal.

The race also showed the shipped design being charged 32 KiB for each grid, eight times the plain file. One 32 KiB
write had become one large page in the kernel's cache, and each small write dirtied all of it. Filling the segment in
4 KiB writes brought it to 4.2 KiB. No test would have seen that.

## Choice

Segments of checksummed frames. They are as fast as any, and the reasons beyond speed decided between the plain files:

- The same writer runs on a simulated disk of six calls, which tears what was not synced. A database would need its own
  virtual file system for that, or be left out of the fault sweep.
- Damage costs the frames that it touches. There is no root page or index to lose, and nothing to repair at a start.
- Size is bounded by deleting a file.

Segments are kept by the count of epochs written, not by their numbers. By number, one start with a clock an hour fast
would erase the real last ten minutes.

## Watching it from outside

The checker must know that a sync came before a send without trusting the daemon. A preloaded library times each
`fdatasync` and injects slow and full disks, so the product has no test hook. It takes 0.3% of a daemon's CPU.

## A segment without an epoch of its own

Segments are kept by the number of epochs in them, and one with none is removed. With parts, an epoch can start in one segment and end in the next, and it
counted only in the first. A device that was killed in just that second lost its later parts at the restart, though peers had used them. A new scenario
of 98 devices on a shared channel showed it in two of two runs: six parts a second and a mass restart make the coincidence likely. A full disk in that second
did the same. An epoch counts in every segment that holds a part of it.

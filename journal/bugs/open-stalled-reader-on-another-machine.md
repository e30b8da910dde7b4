# A stalled TCP reader on another machine finds old lines (open)

**Found by:** the tester `clients`, a model.

**How it showed:** With `--listen` or `--nmea` on an address off loopback, a reader in another network namespace that stalls later reads
every line since, where one on the same machine finds two at most.

**Cause:** The reader's kernel acknowledges lines that its program has not read. The daemon can see the queue only of a local socket.

**Fix:** None is possible in the daemon while the reader says nothing, and readers of NMEA say nothing. The default is loopback, and each line has its UTC.

**Test:** `RemoteReaders.OpenOneThatStallsIsDroppedWithTwoEpochsAtMost`, an expected failure. Its twin, `RemoteReaders.OneThatKeepsUpLooksTheSameAsOneThatStalls`, reads the
port's own sockets: after each epoch both readers have acknowledged the same bytes, sent nothing, and offered the same window. Its epochs have 900 bytes, as NMEA's do. It is no twin for JSON lines of 4,200 bytes,
where a stalled Linux reader's window fell by 3 to 4 kB with each line after the first, and a prompt one's stayed. Their twin is `OneThatPeeksAtLongLines…`: a reader that sees each line in time with `MSG_PEEK` offers the stalled one's window. Few readers work so, and it proves only that no rule on the window is safe for all. Only a reader that answers, or checks `utc` itself, ends it.

**What failed:**

- *The offered window.* On a new connection with lines of 900 bytes, Linux offered the same 67,584 bytes through 30 lines, whether or not they were
  read. The two readers are then the same to the sender. On an old connection, or with lines of 4,000 bytes, the window fell after 1 to 4 lines. But a
  sound reader's may fall by a segment too, so a rule would drop some of those and still let many lines through. It was not built.
- *A reset once the stall is seen.* Linux still hands the program what it had queued.
- *Urgent data.* An urgent byte in each line would spoil that line once the next has come. Tried on Linux, it works: a stalled reader found three
  spoilt lines and the newest whole. But a reader that keeps urgent data in line found every line spoilt, as it would behind a firewall that clears the flag. And each
  line came in two reads. That breaks readers which work today, so it was dropped.
- *A connection for each epoch, or a required answer.* Either bounds the old lines, and breaks every NMEA reader. Not built.

## The offered window, built

`OfferedWindow` sees a window that has fallen by more than the last line and a segment. The reader then gets `missed`, and is dropped only after ten epochs, since a sound reader's kernel may also lower its window for a while.
Those lines were at first padded, which [hid the next stall](porter-02-second-stall-of-a-remote-reader.md).

| Lines, at an MTU of 1,500 | A stalled Linux reader's window in KiB, line by line | A prompt one's |
|---|---|---|
| 4,200 bytes, on a new connection | 71, 79, 88, 93, 89, 86, 82 | 71, 79, 88, 96, 103, 103, 103 |
| 4,200 bytes, after 100 lines | 103, 99, 96, 93 | 103 |
| 900 bytes, on either | 66, for all of 36 lines | 66 |

**Test:** `RemoteReaders.OneThatStallsOnLongLines…` found 12 old fixes without the rule, and finds at most 4.

**Cost:** A reader that only peeks loses its fixes. NMEA and UDP stay open, and so do the first few lines of any stall.

## Why no more is possible

A reader of datagrams sends nothing, and one of short lines sends the same bytes whether it reads or not. The daemon must then send both readers the same, and the stalled one's kernel keeps it.
A stricter rule for long lines is ruled out too: a prompt reader that [lowers its buffer](ferryman-01-prompt-reader-taken-for-stalled.md) already loses its fixes to the present one.
A reader [in a container](ferryman-03-reader-in-a-container.md) is the same case.

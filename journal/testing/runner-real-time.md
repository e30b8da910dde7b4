# How the world stands around real processes

**Problem.** A `canopyd` must see only what hardware would give it, on real sockets and a real clock, while something
outside it decides each datagram's fate, counts its bytes and witnesses its syncs. The world's budget was 13 ms of CPU for
each device-second, and every device on a machine sends, and then answers, in the same few milliseconds.

**Choices, and why.**

- *A relay, not the kernel's netem.* The link needs a cap shared by both directions, partitions by drawn set, and the same
  draws as `--virtual`. So both modes use one `run::Radio`. A neighbour's address is 127.64.0.0 plus its id, and one socket
  for each device catches them all (`IP_PKTINFO`). The daemon needs no test hook, and the relay no socket for each pair.
- *The kernel's timestamp is the time of sending.* The relay looks every 4 ms, and a sync takes about a millisecond.
  With the relay's own clock, a daemon that sent just before its sync returned would have passed the audit.
- *Samples 150 to 200 ms ahead, from one queue.* The threads can then stand aside while the daemons rush.
- *Lines are formatted after the deadline,* and only the main thread waits for the disk on the records' behalf.
- *Overload loses samples; it never stretches time.* A slowed clock would hide exactly what the run is there to show.
- *`clone` with a parent-death signal.* `posix_spawn` cannot ask for one, and `fork` copies the page tables of hundreds of
  front ends. SIGKILL of the runner takes even stopped daemons along; a test shows it.

Only this design was built: it met the budget twice over at the first measurement, so there was nothing to race.

**Where the world's CPU goes.** `district.toml` on 4 machines of 8 cores (AMD EPYC), commit efd995e, one machine's threads
after about 62 s with 259 devices, in CPU seconds:

| signal | relay | mesh | recorder | files and progress | supervisor |
|---|---|---|---|---|---|
| 82.8 | 16.9 | 2.4 | 1.2 | 0.7 | 0.3 |

Over the whole run the world took 6.2 ms for each device-second and `canopyd` 8.3.

**What went wrong.**

- In correlator mode no device ever found the signal. I had set the served correlator's clock a second ahead, so that no call
  could be too early. It holds 300 ms, so every call was too late. It now reads the real clock at each call. The run had
  exited 0, since no promise was broken; a test that looks for grids in the log caught it.
- I expected the deadline to be the tight spot. It was the cold start: at 20 devices a core the search of the first two
  seconds cost 6 to 29% of a second's samples, and at 32 a core 23 to 50%. That exposed `no_fix` lines handed on at 250 to 280 ms
  (55 on 10 machines, 84 in the district): a device that did not know the time had given them the lenient end of its doubt.
  `--virtual` cannot show this, because computing takes no time there.

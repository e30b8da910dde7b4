# Spreading devices over machines

**Problem.** Neighbours must be on different machines, yet one machine's cost may not grow with the metro. On an overlay
network every packet costs CPU, and a route that has been idle is slow to open.

**Options.**

1. *Plain* (commit 3795414): deal all devices out over all machines, each to the one with fewest, and send each datagram in
   its own packet.
2. *Teams and batches* (kept): machines form teams of at most 32, a venue is dealt out over one team, and datagrams for one
   machine share a packet for up to 16 ms. The wait is free, because it counts towards the delay that the world drew, which
   is at least 50 ms.

Partners of one machine, median and most, worked out for a harborline of each size:

| Machines | Plain | Teams |
|---|---|---|
| 10 | 9, 9 | 9, 9 |
| 100 | 99, 99 | 24, 24 |
| 1,000 | 551, 903 | 30, 31 |

I had guessed that the plain deal would stay near 100 partners, since a venue's devices land on consecutive machines. Churn
undoes that: each newcomer takes whichever machine in the metro has just lost a device.

Both on the same 100 machines of 2 cores, MTU 1500, 4,000 devices, seed 401, audited. Medians over machines, for each
device-second. The plain run lasted 60 s without faults, the other 150 s with them, so its cold start weighs less.

| | Plain | Teams and batches |
|---|---|---|
| Packets | 53.8 | 14.6 |
| Bytes | 11,390 | 10,360 |
| CPU outside Canopy's processes (tunnels, kernel threads) | 4.9 ms | 2.8 ms |
| World's CPU | 5.0 ms | 4.7 ms |
| Datagrams that the real network made late | 5,810 of 10.3 million | 453 of 24.3 million |
| Good fixes outside faults | 99.76% | 99.53% |

At this size the plain design works as well. Teams were kept for what happens at 1,000, and for a quarter of the packets.
The price: with 32 machines and 60 neighbours, about one pair in 60 shares a machine, and a machine's death takes two
devices of a cluster instead of one.

**Coming back after a power cut.** Syncing every record would compete with the logs that are under test. Instead a machine
syncs its folder every 5 s and then notes the epoch before which nothing is lacking. After a cut it trims torn lines and
declares that span in `run.json`. Records inside the span that survived are still checked.

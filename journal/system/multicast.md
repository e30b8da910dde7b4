# Multicast

## The problem

Sixty devices send 3,540 unicasts in the same fraction of a second. On one channel of 6 Mbit/s each takes 40 ms to leave, so a
device's message needs 2.4 s, and the queue drops what has waited one. With three systems and the simulated channel, no device
ever had a fix. Unicast also pays for each message twice in the budget, once to send it and once to receive its like.

The difficulty is the budget. It counts what a device receives, and one group for everybody would bring a crowd of 600 to
1.8 Mbit/s at each device.

## Groups

| Option | Why not, or why |
|---|---|
| One group, and senders take turns by the size of the crowd | A peer is useful only if it reports every second, and the edge of a crowd cannot tell how many its neighbours hear. |
| A fixed number of groups, by sectors of the id ring | A group's load changes whenever a stranger arrives, before the receiver knows. |
| A group for each sender | Chosen. A receiver's load is the sum of what it has joined, so there are no grants and no greetings. |

Only the last was built. Its price is on real sockets: Linux lets one socket join 20 IPv4 groups. Sockets that receive nothing
hold the memberships, 20 each, and the test joins 128 with the default limit.

## The race

60 devices, three systems, 45 s, one seed, virtual time, correlator outputs, at ccfe6d8.

| Link | Sent by | Peers in a fix | Load, kbit/s | Median bound | Good fixes |
|---|---|---|---|---|---|
| 300 kbit/s, own channel | unicast | 47.1 | 284 | 36 m | 98.4% |
| | multicast | 57.4 | 199 | 35 m | 99.2% |
| 300 kbit/s, shared 6 Mbit/s | unicast to all who fit the budget | no fix | 270 | | 0% |
| | unicast to those who fit 0.35 s of air | 6.5 | 67 | 269 m | 0% |
| | multicast | 52.2 | 199 | 36 m | 99.1% |
| 100 kbit/s, own channel | unicast | 17.9 | 92 | 85 m | 29.7% |
| | multicast | 30.8 | 93 | 47 m | 94.2% |

Multicast won on every link, so the device uses it whenever it is offered. At 5 to 10 dB-Hz, on a slightly earlier bound, it took
the median bound from 109 to 90 m with 60 devices (47 and 57 peers), and from 186 to 89 m with 120 (47 and 84 peers). I had expected
twice the peers. A signature is 48 bytes longer than a tag, so it is 1.8 times.

It costs CPU. In real time with 60 devices and GPS, a daemon took 11.4 ms a second by multicast and 8.6 by unicast, on a busy machine.
I had expected the saved system calls to pay for more of the [signatures](device-keys.md). But they were already one call for each
step in each direction, and the daemon's sends were 1.8% of a whole run.

A crowd of 600 on the shared channel held the budget at 291 kbit/s. Each datagram waits 0.43 s there, so only 34 grids came in time,
and 3% of fixes were good. Only smaller messages or a shorter window would mend that.

## What went wrong on the way

| Symptom | Cause | Change |
|---|---|---|
| 130 devices that start together reached 297 kbit/s | A sender could spend a quiet past in one second, and all did, on their first cold-start votes | Each datagram must fit the rate that receivers already know: 281 |
| After a tunnel, every device lost its first grid | The stated rate had fallen to that of a report | No device states less than a grid |
| 600 that start together without a list reached 1.4 times the budget | First beacons were spread evenly over 0.5 s, and 40% left before any was heard | The wait is drawn so that few speak early |
| Then 300 reached twice the budget | All ranged with the few who had spoken. I first blamed the beacons again | A device does not range before its own first beacon |
| Behind a filter, links fell back to unicast and then broke again and again | While the trial groups were being swapped none was joined, which restarted the wait for multicast | The wait runs while any neighbour is listed |

## Tried and dropped

On the shared channel a tenth of the grids come late, which is below the share at which a device shortens its window. I added the
known wait for the channel to the log's lag in the choice of the window. Peers in a fix rose from 52.2 to 56.0, and from 76.5 to 82.0
among 200. The shorter window took the gain back: the median bound went from 36.4 to 37.0 m, and from 50.7 to 49.7 m. It was a few
lines, and was not committed.

## Ranging on a thin link

At 100 kbit/s, seven exchanges a second took 1,400 bytes and added 63 to every message. The bound there is set by how many peers
are heard, since 11 of them may be wrong. Peers in a fix, and good fixes, by exchanges a second:

| Exchanges | Unicast | Multicast |
|---|---|---|
| 7 | 14.0, 5% | 24.3, 90% |
| 4 | 16.1, 14% | 28.1, 93% |
| 3 | 16.9, 23% | 29.1, 93% |
| 2 | 17.9, 36% | 31.0, 92% |

The rate now follows the budget wherever the neighbours do not all fit. With GPS alone the messages then fell below the least
demand of 264 bytes, and lowering that to 216 took 19.7 peers to 24.2.

Once the bound had been tightened, geometry was its most common limit on this link, so I expected more ranging to pay. Over four
skies it did not: 2, 3, 4 and 6 exchanges gave 55%, 42%, 21% and 7% by unicast. Only a smaller grid gives more peers. A trial
that left the GPS slices out wherever there were 12 pilots reached 69%.

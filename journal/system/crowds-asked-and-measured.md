# Crowds and overload: what was asked, what was measured, and why the rest is missed

[The last entry](large-crowds-and-a-full-channel.md) left cases unrun and misses untraced. We ran them at eb0899b9, unless another commit is named, and printed each device's draw, grids, timetable and cause of its bound in each second.
A virtual figure is one run on correlator signal, on a new seed. Halls are that of `life/crush`. No run broke a promise, and only `trainload` was audited. Waits are the median and the 90th percentile, in seconds.

| Case | Asked | Measured | Cause of a miss | Attempt |
|---|---|---|---|---|
| `trainload`, those already there | 90% | 99.2% | | |
| `crush`, any-age rate from 30 to 60 s; from 80 s | 95%; 95% | 97.9%; 99.0% | | |
| `crush`, the arrivals' waits | 8, 15 | **8.9**, 10.8 | [The early ones wait for the late ones' signal](#a-crowd-that-grows) | More places for newcomers: 0.6 s |
| 2,000 without a list, beside one: waits | Within 2 s | 9, 10 beside 8, 9. At 7975f538, 8, 9 | | |
| The same, good from 10 to 16 s | Within 2 points | 97.6% beside 99.3%. At 7975f538, 98.0% | | |
| 40, 200 and 1,000 without a list | The same | [Met earlier](large-crowds-and-a-full-channel.md#results), and not run again | | |
| CPU for each device at 2,000, over that at 60 | 1.5 | **1.59**, and 1.46 at 7975f538 | [More peers and beacons](#the-cost-of-a-device-among-2000) | None beyond the roll call |
| 300 on 1 Mbit/s, from 20 to 30 s | 80% | **0%**; with a list **54%**, or **71%** with dense ids | [Beacons, and then the bytes for ranges](#300-devices-on-1-mbits) | Three, which left 0% |
| One venue of 200 real daemons on 8 cores | 99% | **91.1 to 95.5%** | [The reach of a ride after a hurried window](#real-daemons-on-8-cores) | A longer search: 96.0 to 97.3% |
| 280 daemons, which is 75% more than the 160 that 8 cores serve at 99% | 50% good, 5% missed | 98.5% and 0.7%; 95.0% and 1.9% | | |
| The 160 that stay, from 5 s after that load | 99% | 99.3%; **97.5%** | As for the venue, by a trace of the next row | A quicker recovery, which missed more |
| 360 daemons; the 200 that stay | | 24 to 52% good and 9 to 18% missed; 91.8 to 95.9% | | |
| The worst 5 s of 60 that become 120; 180; 300 | To be shown | 79%; 0%; 0% | The envelope lets 24, 36 and all of the 60 be wrong, so it forces only the last | Fewer places for newcomers: 23% at 180 |
| 200 daemons on a bridge, at f5c2469e | Find each other | By IPv4 and by IPv6, the median lists 180 and 166 at 8 s, and all list all at 24 s, from 40 and 45 s | | |
| Half of the daemons send an unknown section | All pool | The test `LaterRelease` | | |

Two open bugs were mended on the way: [a link over its budget](../bugs/all-ranging-on-one-thin-peer.md), and [a slow device without output](../bugs/own-part-holds-up-the-answer.md).

## 300 devices on 1 Mbit/s

We had not separated the sparse ids from the beacons. These four runs share seed 9101, and the medians are of the 28th second.

| List | Ids | Good from 20 to 30 s | Timely grids | The draw, with the hidden | Bound |
|---|---|---|---|---|---|
| Yes | Dense | 70.6% | 99 | 126 | 58 m |
| Yes | Sparse | 54.4% | 90 | 126 | 69 m |
| No | Dense | 5.1% | 75 | 159 | 460 m |
| No | Sparse | 0% | 68 | 173 | 10 km |

So the ids cost 16 points, and discovery the rest. A fifth of the draw and a margin may be wrong whether or not they are heard, and without a list both sides of that sum are worse.

- A message of 290 bytes holds a device's share of the air for 0.76 s and a beacon for 0.34 s, so the two do not fit in a second. The next message is late, and the channel drops what would wait over a second. A replay of the queues dropped 9 to 23% of the messages and 6 to 23% of the beacons.
- Beacons are rationed to 0.4 a second, so the list takes 25 s and the count still allows for 94 unknown devices at 28 s. Those that have left stay listed too: 324 at 60 s.
- A neighbour whose messages failed in the cold start is passed over for 20 s, and the draw grows by one for each.
- Calls keep 12 of the 117 places.

We let a beacon wait for the device's own queue, and shortened messages (c01f8a14 has the last row).

| Without a list, with sparse ids | Bytes | Timely grids | Median bound | Good |
|---|---|---|---|---|
| No ranges in a message that follows a beacon, at 35 s | 273 | 66 | 10 km | 0.1% |
| Three ranges in each, grids of 80 bytes where rounding allows, and one citation, at 60 s | 267 | 76 | 293 m | 0% |
| Two ranges, and none after a beacon, grids of 95 bytes, and one citation, at 60 s | 252 | 83 | 286 m | 0% |

The last two end the 10 km after 40 to 50 s. Three quarters of the last one's bounds are then set by the reach of a ride, as are nearly all the wide ones with a list. A window of 0.2 s cannot limit a ride, so ranges must, and their bytes are what makes a grid late.
We kept none. The fixed part of a message is 114 bytes, 64 of them the signature.

Before changing the format, we measured the most that shorter datagrams could gain, by a faster channel. These runs are at 232d6162 on seed 5221, without a list and with sparse ids, from 20 to 30 s.

| Mbit/s | As if a message and a beacon lost, in bytes | Peers | Median bound | Bounds within 75 m |
|---|---|---|---|---|
| 1 | | 37 | 14 km | 0% |
| 1.12 | 31 and 12 | 62 | 14 km | 1% |
| 1.3 | 67 and 26 | 69 | 80 m | 41% |
| 2 | 145 and 57 | 82 | 54 m | 84% |

A Schnorr signature with a half-length challenge would save 16 bytes, and a shorter preamble about 10. That is near the second row, and would cost a new version of the wire and a signature that libsodium lacks, so we built neither.
A message cannot serve as a beacon, since it goes to its sender's group, which those who have yet to find the sender have not joined. Free discovery would give only the list's 54% anyway.
An operator can raise the multicast rate to 2 Mbit/s. `Open.ACrowdWithoutAList…` has 60 devices with the same share of the air, and about 50% good fixes. Twice the air gives them 94%.

## A crowd that grows

The 900 of `crush` arrive over 5 s. Their first fix takes 6.3 s, which is a cold start, and all their bounds narrow at about the same instant, 11 to 12 s after the first arrival.
The first second's arrivals therefore wait 10.5 s and the last second's 7.2 s. Until most newcomers have signal, the wrong fifth of the whole crowd can outnumber the devices that have it. Those already there lose their good fixes for the same 7 s.

We varied the share of the places that newcomers without signal may take from peers with it, at 7975f538 on seed 9103.

| Share | 60 become 180: the 60's worst 5 s; their first 10 s | The arrivals' median wait | 60 become 300: the 60's first 10 s | The arrivals' |
|---|---|---|---|---|
| A 24th | 23%; 56% | 8.5 | 27%, and they recover 5 s later | 8.6 |
| **A sixth, as it is** | 0%; 42% | 8.0 | 30% | 8.3 |
| A half | 1%; 38% | 7.9 | 36% | 7.7 |

Each end wins one case and loses the other, on one seed, so the share stayed. The first row shows that a part of the loss at 180 is ours.

## The cost of a device among 2,000

Each figure is the CPU of a whole virtual run of 16 s on a busy machine, the world included. The second pair was profiled: 24.0 ms for each device and second at 60, and 35.0 at 2,000.
Signatures add 2.9 ms, the layout 2.0 and the bounds 0.8, since a device has about 82 peers in place of 59 and verifies its cells' beacons. The allocator adds about 2, in one process of 7 GB.
The first three end once the link is full. With a list, 2,000 cost 5% more than without.

## Real daemons on 8 cores

`overload.py venue:200` and `surge:200+160` ran side by side, each on 8 cores of an idle machine of 32, on seeds 9111 to 9113. The runs of 280 had priority on a busy machine, at f5c2469e, on seeds 9211 and 9212.
The 360 did worse than the 61.7% good and 0.9% missed of the last entry, on another machine and seed. eb0899b9 could also shed a waiting device's own part, which f5c2469e ended. We did not separate the two.

**The venue.** All 200 answers want the cores at once, so 97% of the epochs are hurried, and an answer takes 104 to 126 ms of wall time. Devices then answer at 0.95 s and send 0.6 s of signal in place of 0.86.
Of the bounds over 75 m, 64 to 86% are set by the reach of a ride. The other loss is 1.4 to 4.5% of missed epochs.

**After the load.** The 200 that stay are still hurried in 96 to 100% of their epochs, and send only 0.52 s, the least that a hurried device may. Nearly every wide bound is a ride's, at a median of 82 to 88 m.
The head start that the load taught them falls by only 20 ms a second. But 200 also hurry by themselves, so this case has the venue's cause.

| Change | Good | Missed |
|---|---|---|
| The venue, as it is | 93.1, 91.1, 95.5% | 2.3, 4.5, 1.4% |
| 4 ms for a hurried search for rides, in place of 1.5 | 97.3, 96.0, 96.2% | 0.7, 0.4, 0.3% |
| After the load, as it is | 91.8, 94.0, 95.9% | 0.1, 0, 0% |
| Hurried for 5 epochs in place of 30, and lateness forgotten by a fifth each epoch | 91.2, 84.7, 88.5% | 5.3, 11.4, 9.1% |

The quicker recovery halves the wide bounds, but all answer late again and miss their deadlines. The longer search gained in all three pairs, probably because a search that is cut short makes the next one dearer.
It was not measured under a heavier load, for which the limit exists, so it is not in the code. [A later trace](late-devices.md) found the cause elsewhere.

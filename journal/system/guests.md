# Guests

## The problem

Most phones cannot take samples. Such a device should still get a fix with a true bound, and cost the receivers nothing, even if all guests forge.
The target was 90% good fixes for 160 guests among 40 receivers. This design got 81% with multicast, 16 to 20% without, and about 15% on hand-started daemons that share four cores. [A later one](../position/vouched-rides.md) changed how the ride is limited.

## The design

A guest runs the receiver's own core without a correlator, so it fixes as a device without a signal does. Three things are new.

| Choice | Options | Why |
|---|---|---|
| Keeping guests out of counts | A test in the census, the pool and the layout, or one gate | Every datagram under a guest's id ends in `GuestDesk`, so nothing behind it can count one. |
| The time | The assistance's; hosts' stamps; a round trip | A stamp bounds the time on one side only, and a deadline needs the other. A pass echoes a nonce, and so bounds both. Marzullo's intersection allows for the wrong hosts. The interval is 0.17 to 0.2 s wide, and the guest answers early by that. |
| Grids without multicast | Copies in turns, or relays among guests | All copies would take 29 kB/s of each host, which has about 14 to spare. A second hop would miss the deadline. Half of the grids give no narrow bound, so all hosts serve the same guests at one time. |

## The ride

Nearly every second that is not good has a bound that the `ride` hypothesis sets. The last second's ranges must hold the guest in every direction, with any one of them blocked.
What remains is mostly guests on the crowd's rim, whom a range that shrinks holds only loosely.

These steps were measured under one sky, with 40 receivers and 24 to 50 guests. Differences of three points are noise.

| Step | Good | Kept |
|---|---|---|
| Receivers without a signal, before | 36% | |
| Guests that range with random hosts | 51% | No |
| With hosts that surround them | 69 to 74% | Yes |
| Requests aimed at the hosts' steps | 78%, and 4 ms | No: "Stop aiming a guest's requests at its hosts' steps, which gains 4 ms" |
| All eight exchanges at once | 81 to 83% | Yes |
| An answer 20 ms later | 86% | Yes |
| 6, 5, 4 or no favourite hosts | 90, 92, 91 or 86% | Five |
| Hosts that send 40 ms earlier, or range all at once | 3 or 2 points more | No: receivers would pay |
| A second pass over the greedy choice of hosts | 91% against 95%, on another seed | No |

That sky and that small number flattered: 16 skies with 160 guests and churn gave 81%, and 61% at worst.

## In real time

With 40 receivers and 20 guests on four cores, guests had 20 to 25% good fixes in four runs, and a median bound of 82 m. Virtual time gives that scenario 86%, and 51% with CPUs eight times slower.
Receivers that share cores answer 100 ms earlier and ask for a head start, which moves their ranging earlier by twice as much. The guests' bound followed it, from 71 m at a message sent at 0.86 s to 89 m at 0.70 s.

Two cures gave 29 to 30%, and were not kept. Hosts with guests ranged later, which gained up to 10 m but was not tried on slow links. Guests allowed only for lateness that came twice in a row, which missed 5% of the deadlines.
Two hundred daemons overload four cores, so the full crowd has not been measured in real time.

A guest took 1.65% of a core and 13 MB. A receiver took 2.05% beside 20 guests, and 1.92% without.

## Hosts range all at once

A trace of 40 receivers and 20 guests in real time showed no hurried host. A tenth of the hosts asked for a head start of 0.12 s, so all multicast at 0.74 s and ended their ranging at 0.51 s.
The median guest then had 83 ranges among its hosts from the second's last 0.57 s, where virtual time gives 167. Its ride's reach was 70 m, against 48 m.

These runs are in virtual time, with 50 guests on one seed. Like settings differ by ten points, so only the oracle's reach and the large losses are sure.

| Change | Good | Reach, median and 90% |
|---|---|---|
| None: hosts ask two at a time, until 0.13 s before their message | 79% | 50, 62 m |
| Oracle: the guest's own ranges are 0.1 s newer | 83% | 49, 54 m |
| Oracle: the ranges among its hosts are 0.3 s newer | 92% | 37, 50 m |
| Hosts ask four at a time, until 0.13 or 0.22 s before | 55%, 85% | 52, 114 m; 49, 60 m |
| All at once, 0.13 s before | 9% | 99, 132 m |
| The same, 0.21, 0.26 or 0.30 s before | 84%, 85%, 86% | 44, 64 m; 48, 57 m; 52, 54 m |
| The same at 0.26 and 0.28 s, with other choices of favourites | 77 to 89% | |

I had guessed that later ranges were the cure. Their number matters more, since nearly all hosts must be tied together. On a link of 50 to 300 ms a range cannot be both late and sure to arrive.
The guests that still fail stand on the rim, 111 m from the pool's middle, where the geometry's term is twice as large.

Hosts now ask all at once, 0.27 s before their message, and a head start that only makes up for an early answer no longer counts twice.
In real time on a busy machine, guests had 1% and 16% good fixes before, 53% with a prototype, and 37% with the kept code, in one run each. Receivers had 98.8, 99.7, 99.3 and 97.5%.
So the target is still missed. What is left is the early message itself, which makes every range 0.1 s older.

Over 8 skies of 42 s with 40 guests, in virtual time, guests went from 85.4% (worst sky 65.6%) at ef1c6463 to 87.4% (76.9%). Receivers had 99.8% both times.

## On hand-started daemons

Guests had 0 to 2% good fixes on hand-started daemons. These runs of `field_bench` have 30 receivers and 8 guests for 60 s, on four cores of a machine whose load was two to six times its cores.
Each run has the sky of its minute, so only the large steps are sure. The simulator gave two of those skies 71% and 94%. The rows count a bound of at most 75 m.

| Code | Guests | Their median bound | Receivers |
|---|---|---|---|
| Before | 0.4% | 155 m | 87% |
| [Bursts of ranging reach the radio whole](../bugs/audit-bursts-lost-in-the-pipe.md) | 0.8% | 109 m | 98% |
| A guest soon forgets one spell of lateness. The machine was quieter too | 5%, 5% | 94, 90 m | 97%, 98% |
| A host times its ranging by its own link: a prototype, on the same two seeds | 7%, 43% | 90, 76 m | 97%, 99% |
| The same as kept, at 00ae2b25 | 14%, 16% | 85, 85 m | 99%, 98% |

**What is left is the hosts' early message.** They send at 0.70 s, against 0.86 s in the simulator. Thirty daemons on four cores all fuse at once, so they answer 30 to 55 ms earlier, besides the 30 ms of the samples' delay, and the slowest tenth set everyone's head start.
That delay also widens a guest's time from 0.17 to 0.22 s. Devices with a CPU each should lie between the two figures, and have not been measured. The target is still missed.

**One spell of lateness.** In [the audit](../testing/promise-audit-with-equipment.md), one stall of the machine left guests with a third of the grids until the run ended. A margin for lateness fades over 30 s, and no host sends earlier for a guest.
These are two seeds in virtual time, with 40 receivers and 16 guests, over the 25 s from the first slow second.

| A guest's memory for each second | Good after two slow seconds | Good, and missed, with six slow seconds apart |
|---|---|---|
| 0.97, as a receiver's | 27%, 47% | 56%, 75%; none |
| 0.8, on the first seed | 72% | 51%; 15% |
| 0.6, on the first seed | 79% | 49%; 20% |
| 0.6 for one spell, and 0.97 from the second. Kept | 72%, 83% | 60%, 76%; 4.5% |

**The host's own link.** A host moved its ranging earlier by the head start that its slowest peers ask for, on top of sending earlier. It now counts only its own head start, less what its samples' delay explains.
In virtual time nothing changes on the usual link, where one seed has 92%. On a link of 100 to 350 ms guests have 3% before and 4% after, and receivers 98.8% and 99.1%.

## Without multicast

The hosts' bytes are the limit. Among 40 receivers the peers leave room to serve about a third of 160 guests at a time, and over half of those have a good fix. Seed 4103, 60 s in virtual time:

| Change | Guests | Receivers, and their median bound |
|---|---|---|
| None | 19.6% | 100%, 46 m |
| Guests may have 70% of the link, where they have 45% | 19.6% | The same: the peers leave less than either |
| Each guest has 30 hosts, so that more are served; 22 hosts | 18.0%; 2.0% | 100%, 47 m |
| The queue goes round in ten minutes, where it takes two | 22.2% | 100%, 47 m |
| Peers beyond 28 give way; beyond 20 | 33.9%; 44.0% | 99.9%, 50 m; 97.7%, 54 m |
| Peers beyond 28 give way, with 34 hosts and ten minutes | 39.6% | 99.2%, 51 m |

Giving way beyond 28 took another seed from 20.5 to 34.5%. At 10 to 15 dB-Hz it took guests from 14.9 to 29.1%, and receivers from 99.4 to 95.5%, with bounds 9 m wider.
Guests must cost receivers under a point, so it was not kept: "Let peers beyond 28 give way to guests". A longer queue gains three points, and would leave a guest without a fix for seven minutes.
No share of these bytes reaches 90%. That takes multicast.

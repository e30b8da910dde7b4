# Large crowds, and multicast on a full channel

[The first results](../testing/riders-day-results.md) left several misses of large crowds untraced. We printed each device's places, peers, timely grids and datagram sizes in each second, and switched suspects off in turn.
Unless it says otherwise, a figure is one virtual run on correlator signal, on one sky. No run broke a promise. Claims were not audited.
[A later entry](crowds-asked-and-measured.md) has the cases and the traces that this one lacks.

## Rationing the air

Among 300 devices on 1 Mbit/s, a message of 300 bytes waits 0.78 s. The timetable learnt that only from late grids, 80 ms a second, and even after the shortest window over two fifths of the grids came late.
A device knows the rate and the crowd, so it now sends earlier by the computed wait. A message that would wait over 0.66 s keeps three rangings and two citations.

These runs have 100 devices with the same share of the air.

| Design | Median wait, s | Any-age rate over 24 s | Peers at 22 s |
|---|---|---|---|
| Before | 14 | 40%, over 30 s | About 57 |
| Sending earlier by the wait | 8 | 52% | 61 |
| That, and two citations | 7 | 60% | 55 |
| Those, and four rangings; three | 7; 7 | 62.5%; 65.5% | 77; 82 |
| Four rangings, and grids rounded from 111 to 98 bytes | 7 | 63.6% | 93 |
| Four rangings and two citations, without sending earlier | 12 | 42% | 75 |

With 300 listed devices, three rangings gave 64% good fixes, five gave 57%, and five with the coarser grids 51%. Coarser grids bring more peers and no better bound, so we dropped them. The next change gave the rest.

**Without a list the rate is still 0%.** That run also has sparse ids, which make a message 289 bytes in place of 264, and a beacon every three seconds holds the air for a third of a second. Only 56 of 97 peers' grids come in time.
Coarser grids raised the peers in a fix from 51 to 62, and the bound stayed at 10 km. We did not separate the ids from the beacons, nor show that late grids are the whole cause.

## Near peers cost a crowd of 300 its margin

The hall of `life/crush` fell from 99% to 72% good about 15 s after its start, while its peers were as many as before. By then it has listed the whole crowd, and so begins to choose peers by distance.
All 60 of the wrong fifth may then be among 85 places. With that choice switched off it stayed at 98 to 100%, and the full channel went from 64 to 80%.

The choice now needs at least as many sound places as wrong ones, unless ranging is short. At 300 kbit/s that ends it at about 210 to 240 neighbours, in place of 315 to 380.
A listed hall of 300 on another seed lost nothing (71.8 to 73.5% over its first 24 s). We did not measure what a small group beside a crowd of that size loses.

## A starting crowd left most of its places empty

Four seconds after 1,000 devices started without a list, each had 42 places and heard 9 peers. A group that is left may have been paid for in that second, so its bytes are held back from new ones.
But a group was counted each time that it was left, and against its own return. The meter also kept only eight entries, and merged older bytes into newer ones, so they did not expire while places changed hands.

| 700 devices | Peers at 5 s | Good at 6 s |
|---|---|---|
| Before | 27 | 56% |
| Calls repay no overrun, which was a wrong guess | 24 | 47% |
| A group that was joined only briefly is not counted, which could pass the budget | 34 | 89% |
| Nothing is held back, as a limit | 42 | 98% |
| **Each group counts once, for one second** | 40 | 98% |

## A slow device among peers

In `open/slow_device_is_silent_among_peers`, the device that we traced stops taking in at about 1.25 s, alone or not, though it planned 0.91 s. The rest of its epoch takes 40 ms alone and 150 ms or more among peers, which is too late.
Ignoring its peers' grids gave it 1 fix in the last 20 s. Ending the window's correlation at the planned time took it from 16 to 20 fixes alone, and left it none among peers. We kept neither. It was [mended later](../bugs/own-part-holds-up-the-answer.md).

## Results

| Case | Target | Before | Now |
|---|---|---|---|
| 300 on 1 Mbit/s with a list, from 30 to 40 s | 80% | 0% in the first 16 s | 70.6% on a new sky. 80.5% on the sky used above, with the choice by distance switched off |
| The same without a list, with sparse ids | 80% | 0% | 0%, before the last two changes |
| The hall of `crush`, from 30 to 60 s | 95% at any age | 91.9%, on another sky | 99.1% good, which leaves out newcomers' first 10 s. At 10% churn a minute those should cost about 1.3 points |
| `crush`, the arrivals' waits | 8, 15 | 9.8, 11.7; 8.7, 10.6 if they come at 22 s | Not run again |
| Waits of 40 without a list; with one | Within 2 s | | 4, 4; 4, 4 |
| Of 200 | | | 5, 6; 5, 5 |
| Of 1,000 | | 7, 8; 6, 6 | 6, 6 without a list |
| Good from 10 to 16 s without a list, at 40; 200; 1,000 | Within 2 points of a list's 100% | 96.8% at 1,000 | 99.5%; 98.3%; 98.5% |
| 2,000 | | 10, 15 | Not run |
| One venue of 200 real daemons on 8 cores | 99% | 93 to 96% | 97.8%, and 0.7% missed |
| 360 real daemons, which is 80% more | 50% good, 5% missed | | 61.7%, and 0.9% missed |
| The 200 that stay, from 5 s after that load | 99% | 98.7 to 99.4% after 320 | 95.5% |

Waits are the median and 90th percentile of the age at the first good fix, and can be a second shorter than `canopy check` gives, as in the earlier results. The real daemons had priority on a very busy machine, and also gain from [fresher ranges](../bugs/hurried-messages-carried-old-ranges.md). Their two misses are not traced.

When `crush` grows fourfold, those already there have almost no good fix for 7 s, before these changes. The envelope then lets 240 of the 300 be wrong, so most of that is forced until the newcomers have signal.
[Doubling and tripling](roll-call.md#figures) were measured earlier, and fivefold growth was not run. In the test `LaterRelease`, three of six devices send unknown sections, and the fixes and peers are exactly as many as without them.
[The bridge of 200 daemons](what-an-outsider-can-follow.md#200-daemons-on-a-bridge) was run only before the roll call.

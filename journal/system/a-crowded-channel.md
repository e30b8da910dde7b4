# A crowded channel: enough peers in some seconds

## The problem

By unicast at 6 Mbit/s, a crowd of 50 was 99% good and a crowd of 70 was 4%. The link used under a third of its budget, because the limit is airtime. A device among 70
has 14 ms of the channel in a second, a message takes 0.5 ms, and 0.28 s of the second passes before there is a grid to send. So a device heard 17 peers, of whom 13 may be wrong.

We sorted fixes by their *margin*, the peers used less those that may be wrong. At 15 to 20 dB-Hz a margin of 3 to 5 gave 26% good fixes, 6 to 8 gave 51%, and 12 to 14 gave 80%.
The same messages are thus worth far more if they are not spread evenly over the receivers.

## Options

All figures are from one or two seeds of correlator signal. Other work narrowed the bounds meanwhile, so compare them only within a row.

| Option | Result |
|---|---|
| A round of 0.9 s in place of 0.72 s | `corridor` went from 43.6 to 42.3%. The added messages come late, or carry 0.2 s of signal. |
| Grids that are coarser by one or two steps | 62.6% became 62.5 and 56.8%. Two fifths of a message's airtime is the frame's, whatever its length. |
| Links that go one way, so that a sparse wing gives its spare time to a crowded one | Not built. It gains nothing where all devices are in reach of each other. |
| **Serve a share of the receivers in each second, the same ones at every sender** | Taken. 70 devices went from 3.6 to 50%, and `corridor` from 35 to 54%. |

A second without peers has only the own signal, which looked like a loss for strong venues. It was a gain there too, from 84.5 to 98% at 23 to 28 dB-Hz and from 57.5 to 90% at 19 to 24.
A device's peers had placed it a second before, and its own signal sufficed in between. Twice the peers on alternate seconds had failed in an earlier trial. What matters is that the
senders agree on the receiver's seconds, which a hash of its id and the epoch does without any exchange.

## What we tried within the rotation

| Change | Result |
|---|---|
| A margin of 14 or 20 | 50 and 40% for 70 devices. We took 13, and 18 without clocks, which `corridor` wanted. |
| Rotating as soon as the margin is short at all | 58 devices fell from 88 to 79%, together with the next change. It starts at 88% of the peers that are needed. |
| All of a receiver's messages at the same time in the second | 100 devices rose from 8 to 12%, and `corridor` fell from 44 to 41%. Not taken. |
| Probes and refusals only between rounds | 100 devices rose from 4 to 8%, and `corridor` from 39 to 44%. Taken. Holding answers back too changed nothing. |
| Reports alone for the peers that are left out | No change. |
| A fixed number of messages in a round, in place of a fixed share | No change. |
| The margin over the measured share of timely grids (commit c76cda8) | 60.8 against 60.7% over eight scenarios. It gained on a lossy channel and lost on a slow one. |
| Turns of 0.1 s in place of 0.16 s | 2 to 3 points, for half again as many syncs and parts. Not taken. |
| Only four rangings in a report | 4 points. Not taken, because the reach of a ride rests on those rangings and we did not measure that. |
| A round that is 15% longer where links take 10 to 60 ms | 73 to 81%. Not built, since 10% more cost a third of the good fixes on the usual link, and it would need a controller. |

## Three faults that it uncovered

**Slow links shortened every grid.** A full round makes its last messages late. The head start took that for slow links and moved every part to 0.2 s, though the round could not start
any earlier. Messages that left at 0.9 s then carried 0.2 s of signal. Cutting parts until the round really ends took 60 devices on links of 100 to 500 ms from 45 to 83%.

**Held places.** In a partition, `terminal-on-wifi` used 16 of its 31 places for 8 s. A silent peer's place was held because a swap costs a reserved grant, but this link has bytes to spare.
Without the hold, and with twice the probes, it went from 61 to 71%.

**A rotation looks like loss.** On a lossy link the census cannot rule out a silent witness. Two strong devices in a deaf crowd of 85 therefore kept bounds of 10 km, which is worse than alone.
No shipped scenario showed it, and we found it by writing ones against the rotation. Telling the census which gaps are planned would hide real loss whenever a sender's share is unknown.
Peers without signal narrow no bound anyway, so a device rotates only while its peers have signal.

## What remains

A crowd of 100 is about 37% good, and one of 150 is not good at all: even 40% of its seconds bring only 18 peers, and 17 may be wrong. That needs multicast.
In rotation a silent peer is noticed after 6.3 s, and the greetings after a restart or a partition delay the rounds for about 5 s. `overlaps/school-on-wifi` is 41% good without its two faults and 18% with them.

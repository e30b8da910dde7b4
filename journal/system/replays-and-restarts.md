# Old datagrams, claimed ranks and crash loops

## Replays

The guard remembered a sender's last three sessions and compared no clocks, since either may be wrong by any amount. So a fourth
restart let the first process's datagrams in again, and a restarted receiver took any old multicast. One such replay made a lone
device believe in a crowd, and took its bound from 100 m to 10 km.

No length of memory mends that, because the receiver's memory is what a restart loses. There are two other sources of freshness.

| Design | Why not alone |
|---|---|
| A challenge to every sender | On a channel of 600 devices one unicast waits 0.16 s, so greeting 127 groups would take 20 s. |
| A recent stamp | It shuts out a witness whose clock is wrong, and the envelope counts that witness. |

The link takes the stamp where the clocks agree, and falls back on a challenge where they do not. The challenge also replaced the
echo of the receiver's session in every unicast, which saved 3 bytes.

Three mistakes showed in the tests. A message overtook the greeting that carried the echo, so the echo now rides on every datagram
until the challenge stops. Adopting a sender's first session cancelled a challenge that was on its way, which cost a restarted device
a tenth of its first second's grids. And a clock that was 3 s behind looked recent but older than a new process, so it was waited
out and never challenged.

### Stamps from wrong clocks

That left one replay of a multicast. A stamp from a clock that ran ahead looks recent when its time comes, and an old stamp looks recent to a
receiver whose clock is behind by its age. Two clocks that agree prove nothing, since `bad_assist` can move a whole venue's. Only the time from the
signal makes a stamp trustworthy, and nobody has that in a cold start, which is when messages are needed to find it.

| Design | Verdict |
|---|---|
| Challenge every sender until both ends have the time | By our count, 30 s of airtime for 600 devices on one channel. |
| Confirm the own clock by one echo from a peer | It trusts that peer, and fails where all the clocks are wrong together. |
| Echo every listener's session in the multicast | 381 bytes for 127 listeners, and nothing for a listener that the sender does not hear. |
| Hand on only the votes of an unproven message | A replay is still taken, and the pooled search needs the reports too. |
| Cite multicasts that were just heard | Taken. It trusts no third device, and the number of proven senders grows about twelvefold each second. |

In a mock crowd of 60 that starts without the time, the first second's messages are mostly refused, over 50 of 59 are taken in the second, and all in the third.
Without the introduction at 0.3 s the first messages would have nothing to cite, which costs a second more. The citations at first pushed out the
fifth message, because the rate falls after 2.5 s and the account still held their bytes. The price is a newcomer's first fix,
which went from about 1 s to 2.4 s in `shared-air`, since its neighbours cite it only once their lists hold it.

## The claimed rank

A link's priority was the better of the two ranks that its ends gave each other, so that a device at the edge of a crowd got peers.
A fifth that claimed the best rank was heard in 42% of the grids. Dropping the claim starves the edge device. But that device needs
to hear, not to be heard. A claim now earns only the claimant's place as a guest. In a mock crowd of 100, a claiming fifth is heard
in under 22% of the grids, and the edge device still hears 13 of its 15 neighbours.

## The budget across restarts

Two quick restarts of 60 devices reached 305 kbit/s, and a crash loop 610. A durable account would not survive an empty disk, and
would put a sync before every greeting. Greeting each neighbour at a fixed instant of the second needs no state, but a restarted
device would wait up to a second for each. So a process earns its greetings by running, and on a tight link it starts them only
in a second whose messages cannot have gone out. The two restarts then reach 281 kbit/s, and mock crash loops with periods from
0.1 to 2.3 s stay within the budget.

The account's window was a fixed 4.93 s. That missed a sixth message whose turn moved across the edge of a second. It also refused
a message whenever a device brought its turn forward by 70 ms: after a mass restart, good fixes fell from 56% to 7% for one second.
We first blamed short grants, and that was only a small part of it. A device that has the time now counts whole seconds, as the
budget does.

## Recovery from a partition

Half of a venue was cut off for 8 s. Devices filled the empty places, and then swapped the old peers back at 2 a second. Each swap
left a place empty for 5 s, because the old grant was still reserved. One sky of correlator signal:

| Design | `thin-link`: good over the run | Seconds to 80% good | `two-decks-slow-mesh`: good |
|---|---|---|---|
| As it was | 46.5% | 14 | 60.5% |
| A refusal frees its grant | 47.6% | 12 | 60.6% |
| And swaps at once, and the first voice starts the healing | 52.6% | 9 | 61.9% |
| And a silent peer keeps its place for 15 s | 56.6% | 7 | 59.0% |
| As shipped: for 7 s, and only among many neighbours | 56.4% | 5 | |

Holding loses where there are few other neighbours, since they could have been used and would not need swapping out. A hold of
15 s also left long partitions half empty. Faster swaps mattered more when 90 devices joined 30: good fixes went from 64% to 86%.

### Recovery from a mass restart

With near peers first and the narrower geometry, half of `two-decks-slow-mesh` recovers from a partition in 1 to 2 s, and from a restart in 5 s in four seeds of six. The others took 6 and 9 s.
The restarted devices need 2 s to get grids and 2 s more for their layouts. Meanwhile their greetings cost each survivor about 16 kB, which its account takes back by dropping a quarter of its messages for 4 s.
Dropping a message also drew an early renewal, which dropped more. A tight link renews after 2.2 s, for 2 points. These gained a point or less, and were left out:

- no grant in a probe to a silent neighbour;
- a usual demand in a process's first 4 s, so that it greets fewer neighbours;
- never evicting a peer with signal for one without;
- counting unasked bytes once, and not 1.5 times.

### A newcomer on a starved link

At 9.61 kbit/s a search found one newcomer over its budget. Every one of its 15 neighbours had a free place and probed it, after it had spent its account. Spreading the probes would have
to take longer than the budget's 5 s to help. A new process charges its account in advance for one greeting from each neighbour. The case was rare, at none of 16 other seeds, so this rests on the arithmetic and not on a measured rate.

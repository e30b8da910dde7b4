# Peers and the byte budget

## The problem

The budget counts what is sent to a device, which it does not control, and 60 devices need nearly all of it. There is no
coordinator, neighbour lists are two seconds old and include the dead, and a crowd can be ten times what fits.

## Grants

A sender that only limits itself cannot protect a receiver that many choose. So each datagram tells its receiver how much
it may send back, as a lease, and a device grants only what it can afford. Only greetings arrive unasked. On the mock
network the worst five seconds over all tests (2 to 600 devices, restarts, partitions, crowds) were 99.6% of the budget.

What went wrong on the way:

| Symptom | Cause | Change |
|---|---|---|
| 60 devices that start together: one got 51 of 59 grids in its sixth second | Greetings that renewed terms during the first, silent second were still in the five-second account | No renewal in a process's first two seconds |
| One-way partition of 100: a device with 35 peers got 24 grids | It granted bytes to 20 neighbours that it heard but could not reach, leaving none for those it could | No grant to one that has been deaf for a lease |
| A budget cut to a third silenced a device for six seconds, and all its peers dropped it | It was paying back bytes used under the old budget, and could not even refuse anyone | The old account is written off. The load still fits two seconds later |
| 10,000 made-up senders kept a new neighbour out | They filled the table of contacts | Listed neighbours always get a place |

## Whom to choose

Distance and signal strength are unknown until a link exists, and every neighbour is in the same venue's signal, so I chose
for the geometry instead: peers that also range with each other. A hash ring gives that. The rival was a hash of each
pair, which spreads load as evenly but gives sets that hardly overlap. It is a one-line change to `ring_distance`. At 200
devices, 60 s, one seed:

| Order | Peers | Error, median / 95% | Bound, median / 95% |
|---|---|---|---|
| Ring | 57.1 | 2.3 / 4.7 m | 34.1 / 39.6 m |
| Pair hash | 57.1 | 2.3 / 4.9 m | 35.2 / 40.7 m |

I had expected a much larger gap. The ring stays, since it is no worse and no harder.

## The least demand

A device reserves at least a typical message for each link, so that its first grant is enough. I had guessed 292 bytes;
real messages are about 264. At 200 devices a floor of 292 gave 57.1 peers at 266 kbit/s, and floors of 264 and 240 both
gave 60.9 at 282. It was 264 until [thin links ranged less often](multicast.md#ranging-on-a-thin-link).

## Cost in a crowd

With 600 neighbours the link took 0.33 ms a second , much of it in walking the whole list at every
step, to greet and to probe. It now walks the willing only, and remembers when the next probe is due: 0.22 ms in its own
code, against 0.08 with 60. Listing only the nearest 256 would have been flatter, but a device at the edge of a crowd would
then be unknown to most of its few neighbours.

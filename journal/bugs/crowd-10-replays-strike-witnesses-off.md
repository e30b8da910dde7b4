# An outsider's replays struck witnesses off

**Found by** the tester `crowd`, a model.

**How it showed.** A device under a liar listed ten witnesses, on links that lost 40%. A host without a key repeated each datagram 1.5 s later. Then 21 to 28 of 52 covered fixes broke their bounds, by up to 3.5 times.

**Cause.** The copy of a lost datagram is new and authentic. The census took one late datagram as proof that its sender was no witness for 4 s.
Five places did so: the count of possible witnesses, the room that a driver's list leaves, the five who expose a repeater, the latecomers, and the past witnesses.

**Fix.** An outsider can add late datagrams, but cannot keep the others from coming in time. `LateLink` therefore lets lateness count only within a run of 38 late datagrams with no timely one among them, from whatever senders.
A witness's link loses so many with a chance of 3.7e-9. The run must cover the window in question, and the last 7.6 s for the present epoch. All five places ask it.

**Test.** `Census.LateCopiesOfLostDatagramsExcludeNoWitness` repeats exactly the lost datagrams, at losses of 2, 40 and 60%. `link/every_datagram_late` holds what lateness still buys.

**Cost.** Where some datagrams are late and others timely, a crowd that cannot pool states 10 km. These are the devices that are worse than alone, on one seed each:

| Scenario | Delay, ms | Before | After |
|---|---|---|---|
| `timely_by_chance` | 50 to 2,370 | 1 of 24 | 24 |
| `late_unicasts` | 750 to 1,300 | 0 of 15 | 15 |
| `late_links_widen_the_bound` | 700 to 3,000, for half | 0 of 15 | 8 |

A transit is known only to about 0.1 s, which is why 750 ms can seem timely. The [pulse](../position/late-links.md) served only such links, and is gone.

**What failed.** These were rejected by arithmetic, and not built.

| Idea | Why not |
|---|---|
| A sender's own timely datagram keeps it a witness | At 60% loss, a witness loses four in a row in 13% of the seconds, and one of ten is enough |
| A late duplicate shows the outsider | One that repeats only what was lost sends none |
| Exclude all if under 40% are timely | Witnesses need only 4 s. Ten of them give six timely datagrams or fewer once in 300 times |
| Only a datagram that echoes a challenge counts | Its copy echoes that too |

**What remains.** Neighbours on truly late links can supply the run. Witnesses that arrive among them are then struck off for as long as every datagram of every one of them is lost and repeated.
For ten that each send one a second, 4 s of that have a chance of about 5e-8, and for the five of a repeater 2e-4.
So lateness no longer excludes any of the five (`Census.LateDatagramsExcludeNoSender…`). All twelve devices of `link/every_datagram_late` then state 10 km.
The 5e-8 of the ten remains. It needs the outsider, the late neighbours and an arrival, and has no row in the budget.

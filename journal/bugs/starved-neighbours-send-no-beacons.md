# Neighbours that wait for a core send no beacons

**Seen.** On 40 starved machines, the audit found [hundreds of false claims](../testing/city.md#what-they-show) of `crowd` and `hidden`: 376 in the city at 528f5b0f, and 249 and 66 in the metro. No bound broke.

**The trace.** Of 60 to 150 real daemons in one hall, all but six shared one core. The link noted each step, beacon and count, and a timer took a backtrace 2 s into any step. Other work was running on the machine, and each figure is of one run.

The claims that we read were those of devices that had a core. **The senders were silent.** We had expected a starved listener to take its unread datagrams for silence, but none of the starved devices that we looked at counted too few.
There were three causes.

| Cause | Evidence | State |
|---|---|---|
| At 528f5b0f, a search over flat scores took 350 ms of CPU that no limit stopped | Among 54 on a core, a step lasted 20 s. That gave 118 false claims of each kind, and 73 of 81 backtraces were in `best_sum`. With the mended search, no claim was false | Mended by 104539c9 |
| The announcer put its beacon off after each long step that followed a short one, as it should after a pause. On a crowded core the two alternate | Among 114 on a core, 94 of 1,090 steps of over a second ended with a beacon | Mended here |
| A process gets no core for seconds, or starts late | Among 144 on a core, nine claims were false, and those that were printed were of the first 3 s. Most waits of over 2 s were at a yield | Open |

The first fits the city, whose printed claims are nearly all of the first 30 s. The metro's 249 were made before that search existed. We infer the second cause there, but the machines kept no record of beacons, and their network was late too.

**Who is wrong.** The device. By the contract a neighbour is running unless an event has killed or paused it, so the checker is unchanged.
It could be told of each daemon that sends nothing for 1.2 s, as it is of a machine that freezes. That would have hidden the first two causes, which were the product's.

**Fix.** A beacon is put off only by a long step that follows 3 s without one, and in a crowd of under 128 never before the first beacon. [An earlier fix](neighbours-too-slow-to-beacon.md) had covered only steps that are all long.

| | Before | After |
|---|---|---|
| 114 real daemons on a core, for 40 s: long steps that end with a beacon | 9% | 74% |
| The same: a sender's silences of over 3 s, and of over 6 s | 255, 16 | 132, 3 |
| The roll call alone, where 54 of 60 wait 1.1, 1.5 or 2 s between turns: false counts of 480 | 412, 430, 432 | 0, 0, 0 |

Neither of those real runs had a false claim. The second lacked the rule for the first beacon, without which waits of 2 s leave 12 false counts.
With that rule in any crowd, 2,000 that stall together at their start loaded a link to 1.15 of its budget.

**What stays.** A neighbour that gets no core for many seconds sends what a paused one sends, so no listener can count it. The hidden then exceed their count, and the wrong fifth may be taken of too small a crowd.
A thread that sleeps between beacons would get a core sooner, but it would need beacons that are sealed ahead, with true stamps and counters in order. We did not try it.

**What did not reproduce it.** In virtual time, `slow_cpu` at 10 to 1,000 and `--devices-per-core` at 30 and 55 gave no false claim. The first keeps steps short, and under the second all are starved alike.
A first trace, in which all daemons appended to one file, showed steps of 16 s. They were waits for that file's lock.

**Tests.** `SlowAnnouncer.SendsABeaconAfterEveryWait…` and `RollCall.NeighboursThatOftenWait…` fail without the fix. `RollCall.OpenNeighboursThatGetNoCore…` is the expected failure.

# A slow device calls too much of a very large crowd

**How it showed:** `link_budget` broke in every run of [the metro](../testing/metro.md) whose interchange of 2,000 was short of CPU: for 314 devices on 96 machines, by up to 965 kbit/s, and for 16 on 160 machines, by up to 352.
No ordinary line broke it, however overloaded, and nor did the interchange on machines with CPU to spare.

**Cause:** The twelve worst of the 16 began in a process's first two seconds. The worst received about 15 kB in its first second, 120 kB in its second and 50 kB in its third. Its first call heard little, because the crowd was starting slowly and its beacons came late.
So it took itself for nearly alone, and joined most of the ring. A call ended only at the device's next step, and its first search kept it from that step for over a second.
We read this from the bytes of each second, and reproduced it on the link alone. We did not log a daemon's calls.

**Tried first:** Narrower calls in a process's first two seconds. Loads are the worst 5 s over the budget, for 2,000 that start within a second.

| Design | Beacons 0.3 s late, and a search of 0.5 s | Beacons 1 s late | Cost |
|---|---|---|---|
| As it was | 1.13 | 1.84 | |
| Room for four times the unforeseen, unless calls are eager | 1.18 | 0.93 | Not measured |
| No call wider than the first (f29df317) | Under 1 | Under 1 | On the worst link 225 counts of the hidden were too small, where 24 may be |
| The same for 1.2 s; for 0.8 s | Under 1; 1.20 | Under 1; 1.68 | 104 counts too small; none |
| No call over twice the first | Under 1 | 1.23 | None in those tests |
| As narrow as the first until someone is heard | 1.20 | Under 1 | None in those tests |
| Both of the last two (dafe5bf1) | Under 1 | Under 1 | A group of six exchanged about half as much in its first two seconds |

The last also repays an overrun with a quarter more. A crowd that comes into reach at once loads a link 0.98 to 1.00 over six seeds today, and 0.95 to 0.96 with that. Repaying sooner gained nothing.

**Why it was taken back:** On 160 machines it left 7 breaches, where there had been 16 on other machines and another seed. The worst was 735 kbit/s, at a device that was 14 s old.
It also slows every small group's start, and it changed the losses on which `open/unlisted_fifth_*` show their wrong answer.

**Fix:** The network ends a call, whatever the device is doing (`hal::CallGuard`). At each step the device says how many more beacons the call may bring. Once it has not emptied its socket for 0.15 s, the network counts them by their clear first byte.
It leaves the cells when they pass that limit, or after a second. The device then learns when its listening ended and what it cost. After a flood it calls as if among 2,000 for 5 s.
`canopyd` does this on a second thread, for IP multicast and for a driver's groups. In virtual time the same class runs between rounds, and not for a paused process. The world and the checker count as before.

| Case | Before | After |
|---|---|---|
| 2,000 whole devices start under a `slow_cpu` of 200: those over the budget, and the most kbit/s (seed 5212) | 1,710; 432 | 0; 230 |
| The same at 1,000, where they only announce themselves | 2,018 with newcomers; 941 | **28; 319** |
| The same at 40 (seed 5211) | 0; 268 | 0; 241 in the first version |
| The link alone: beacons 0.3 s late and a search of 0.5 s, as a share of the budget | 1.13 | 0.97, 0.98 and **1.01** on three seeds |
| Newcomers with steps of 0.3 to 1.2 s, which lose the beacons in between | 2.53 | 0.99 over three seeds |

The first version (232d6162) spared recently called cells from those 5 s, and so still joined 55 after a crowd had come into reach at once. It left 289 and 328 kbit/s in the first two rows.
There the worst device at 200 received 14, 132 and 32 kB in its first three seconds, much as in the metro. In the last row, ending the call gave 1.09, the narrow 5 s gave 1.01 to 1.05, and repaying the beacons that only the network had counted gave the rest.

Fourteen audited pairs of runs (seeds 5231 to 5244) had 15 to 160 devices, three fifths of them slowed 20 to 600 times, up to 55% loss, and an arriving crowd. None broke a promise or a claim.
The any-age rate moved by between -1.7 and +0.4 points, and the number of fixes by between -2.5% and +1.1%. That was the first version. Six were run again on the last, with no breach, and moved by between -1.8 and +4.8 points. In [one run of the metro](../testing/metro.md#the-repeat-after-the-calls-were-mended), 2,500 real daemons that were short of CPU took at most 287 kbit/s.

**Not built:** A short lease by time alone, which needs no counting. A device stalls at the same part of each second, and a neighbour beacons at the same part too. Some neighbours would never be heard, while the count of the hidden assumed chances that they did not have.

**Left open.** No count at the receiver helps in these:

- A process that is stopped whole. The kernel keeps its memberships: `RollCall.OpenANewcomerThatIsStopped…`, at 3.7.
- Beacons that are counted long before they arrive, or that never arrive: `RollCall.OpenAVeryLargeCrowdThatStartsOn…`, at 1.84 and 1.36.
- The 28 above. In the first version the worst had 150 to 180 kB in their first second, where a first call brings 55. We infer that virtual time overcounts there, since it applies a long step's joins at the step's start.

`StartingCrowd.Open…` and `HealingCrowd.Open…` are unchanged. Their links have a list and no calls.

**Tests:** `GuardedCall`, `RollCall.AVeryLargeCrowdThatStartsSlowly…`, `RollCall.ANewcomerThatLoses…`, `CallingLink`, and `LocalLink.AFloodEndsTheCall…` on real sockets.

# A queue of answers, and searches that give way

## The problem

At eae28779 the metro's lines had 3.5% good fixes at 21 devices a core, and a third of the answers were missed. A city on 40 faster machines had 1.8%, with a quarter of its CPU idle.

Real runs here are of 60 to 120 daemons at the lines' settings, as three `--hosts` on loopback, on Zen 5 cores. **40 devices on one of these cores stand for 20 on a core that is half as fast.**
Other work at idle priority shared the cores, and one stage's CPU varied by a fifth between runs. Each figure is one run of one seed, counted from 25 s, so differences under 10 points say little.
Rules were therefore compared with `--virtual --devices-per-core`, which has no such noise, and which serves steps in order as the new design does. Those runs have halls of 52 and 36, and are counted from 16 s.

## One loaded second

Each daemon printed its thread's CPU time after each stage. These are µs for each device at eae28779, with 20 a core, by the time in the window at which the stage ended. A full core gives 5,000 in 0.1 s, of which the runner takes up to a fifth.

| From, s | 0.25 | 0.35 | 0.45 | 0.55 | 0.65 | 0.75 | 0.85 | 0.95 | 1.05 | 1.15 | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Correlation, searches, cuts | 1,410 | 470 | 1,160 | 580 | 850 | 1,030 | 470 | 180 | 30 | 10 | 6,180 |
| Messages and signatures | 410 | 80 | 120 | 160 | 60 | 90 | 720 | 890 | 1,480 | 280 | 4,280 |
| Solve, monitor and bound | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 620 | 2,160 | 2,110 | 4,900 |
| All stages | 2,360 | 650 | 1,590 | 1,260 | 1,010 | 1,370 | 1,320 | 1,840 | 3,890 | 2,620 | 17,900 |

That gave 69% good fixes, against 86% without load. At 40 a core it gave 5.5%, and showed four causes.

1. **Answers ran side by side.** The relay interrupts one every few milliseconds, and Linux then prefers one that has yet to begin. So all read their grids early and all ended late: 180 ms after their slots at the median.
2. **Each miss moved the slots earlier,** to a span of 0.31 s. The median fix had 10 peers. Such an answer costs as much as a good one, and makes the next bound wider too.
3. **Signatures were checked among the answers,** though the core was idle when most messages came.
4. **Searches took an equal share** of every core, in slices of 30 ms.

The answer's own profile is flat. The layout's solve has 22%, its bound 20%, rides 14%, the sets of wrong peers 9%, and the monitor 8%. No routine has over 5%.

## The design

- **An answer yields its core once before it begins.** That puts it behind the answers under way, so the kernel's queue is served in order. A wait then costs nothing, since the device reads its socket afterwards.
- **The span ends its growth at 0.2 s.** The answers that do not fit say `resting`, and are worked out after the deadline. Only a device that misses four ever earlier slots in a row goes further.
- **A device that has rested takes a middle slot next.** With an early one it lost two good fixes in a row, and one device of 24 had a single full pool in 10 s.
- **Messages are taken in every 60 ms** until the span begins.
- **The round of ranging stays in place** while the message moves by its first 55 ms. Its steps do nothing else.
- **Scans yield every 5 ms.** A device takes fewer turns only when its own scans are cut short, and follows up a find without a turn.

A yield needs no privilege, and gives only the device's own time away. A thread cannot return from a lower priority without one.

| Real daemons, 40 a core, fine assistance | Good | `resting` | Silent |
|---|---|---|---|
| eae28779 | 12% | 5% | 22% |
| Yields, and bare steps of ranging | 26% | 18% | 5% |
| And a span of 0.2 s, with a gentler gain | 38% | 27% | 9% |
| And messages taken in as they come | 46% | 17% | 8% |
| And every rested epoch solved | 49% | 20% | 8% |
| And a later round, in a faster spell of the machine | 61% | 7% | 4% |
| Nearly the same, in slower spells | 20 to 46% | 20 to 35% | 2 to 12% |

| Simulated, 22 a core | Good | `resting` |
|---|---|---|
| As kept | 72% | 10% |
| A span that misses lengthen, up to 0.32 s | 60 to 63% | 4% |
| That, with the round as early as the message | 54% | 5% |
| That, with the round in place for 80 ms | 56% | 5% |
| As kept, with a span of 0.17 s | 67% | 19% |
| As kept, with messages up to 0.14 s early | 72% | 10% |

**This reverses [an earlier choice](levelling-off.md#failures-and-wrong-guesses),** for wide fixes over rests. Past capacity there are now more good fixes and fewer fixes in all. Those that went had about 7 peers, and bounds of hundreds of metres or more.

## The result

| Real daemons from a cold start, with a train, side by side | Good at eae28779 | Now | Missed at eae28779 | Now |
|---|---|---|---|---|
| None: virtual time, 70 s | 86% | | 1% | |
| 20 a core, 70 s | 69% | Not run | 2% | |
| 31 a core, 60 s | 28% | 58% | 17% | 13% |
| 40 a core, 90 s, at 28d0ad5d | 6% | 39% | 38% | 34% |

Not all of that gain is this design's. At 31 the new build also has signatures that take a fifth less. At 40 it has pairwise tags, cheaper searches and narrower bounds too.
At 40, 18 of the 34 points say `resting`. The rest are silent, as a device is until it has the time, and the cold start lasted about 40 s. No bound was violated, but these runs were not audited.
One hall of 60 at 20 a core went from 69% to 77% with an earlier form of the design.

`CrowdedMachine` demands two full pools in 10 s of each device. Of six nearby settings of the slots, three gave one device only one. So the turns are fair on average, and not over ten seconds.

## Failures and wrong guesses

- **A yield before every call of a search** starved those that were about to succeed. The search for the time makes many short calls, so it got least of all. Devices stayed in it for 13 epochs and 280 ms, in place of 2 and 76.
  Each yield forfeits a whole slice, so by the same count one busy program would leave a search 1% of its core. Only scans yield now, and only every 5 ms.
- **A cold start's misses lengthened the span** for the next 20 s, although such a device keeps a late slot anyway. That alone cost 10 points in the simulator. Only a tracking device's misses count now.
- **Solving a rested epoch only if there is time** left 30% of the epochs unsolved. The late slots then had 66% good fixes, in place of 79%, on real daemons in different spells. The simulator shows under a point.
- **Early answers for devices without the time** gave 49% against 46% at 31 a core, which is within the noise. They were not kept.
- **Slots that change slowly,** so that a device has long turns, gave 60% against 61% in the simulator.
- **A later round for every device** narrows the median bound from 60 to 56 m without load, and widens the worst. Good fixes went from 94.5 to 94.0%.
- **Messages up to 0.2 s early** gave 14%: the bounds pass 75 m.
- **A pool of 64 is no saving in a large crowd.** Each peer ranges with its own peers, so among 200 few ranges join two of them. The late slots had 1 to 3% good fixes, and 12 to 20% with the whole pool, though twice as many devices rested.
  Among 96 the small pool gave 64% against 55% at 16 a core, and 74% against 78% at 12. It is now kept to crowds of up to 96 neighbours. Both runs are simulated.
- **The cold start is no quicker.** A crowd needs about 0.3 s of CPU for each device, and now leaves the tracking devices their share meanwhile. At 40 a core a device took 33 to 39 epochs to find the time, in place of 25.

## What stands in the way

At 40 a core the core is full from the message to the deadline. Each device needs 1.7 ms to cut and send, 2.9 for signatures and 5.1 for its answer, and the relay takes a seventh of the time. No order of that work gains more.

The layout is still solved within the answer. To solve it earlier would move a fifth of the answer, but it reads this epoch's sky positions, and the bound for a ride needs a new argument for ranges that it has not seen.
Linux before 6.12 has no slices, and older kernels forfeit less on a yield. Only 7.3 was measured.

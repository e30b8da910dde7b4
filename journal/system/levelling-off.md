# Good fixes that level off under load

## The problem

On machines of two cores the metro's lines had 74% good fixes at 4.8 devices a core, 57% at 10 and none at 21, with a fifth of the CPU idle ([the table](where-the-time-goes.md#after-the-first-cures)).
The aim was 25 a core within 3 points of the unloaded rate, and 80% of the peak's good fixes a second at 1.5 times that. **Neither is met.** The cliff has become a slope: on the cores used here the rate is within 4 points at 14 a core, and good fixes a second peak near 20.

Real runs are on slow Xeon cores of a busy machine, whose speed changed by a fifth between runs. Each figure is one run of one seed, so differences under 5 points say nothing.
*Two halls* are 50 and 32 devices at the metro's settings with fine assistance, counted from 16 s. *The small metro* adds a train of 20 and has the metro's coarse assistance, counted from 25 s.
They ran as two or three `--hosts` on loopback, each on two cores, so that a machine holds unrelated devices.

## The cause

Each daemon printed its timetable and the CPU of its stages. A tracking device with 35 peers took 24 ms: messages and their signatures 5.2, correlation 5.1, the cuts 4.0, the answer 8.6, and steering 0.8.

- **Nearly four fifths of that falls between 0.86 and 1.25 s,** since it needs the messages. The correlation already lies in the idle part of the second, so there was nothing to gain by spreading it.
- **Only an answer that begins after about 1.08 s is good.** Without a head start, 6% were good that began at 1.03 to 1.06 s, 27% in the next 30 ms, then 59, 79 and 85%.
- **Haste was catching.** With 8% of the small metro's devices hurried, the median message left at 0.72 s in place of 0.86.
- **So was a cold start.** A device whose clock is off, or whose senders are late, takes their grids for a slow link's. Over a tenth of a hall asked for a head start, and the whole hall followed for 15 s.
- **The margin kept itself up.** The median slot was at 1.09 s, and the last 40 ms before the deadline were idle.

## A simulated machine

`canopy run --virtual --devices-per-core N` gives each step the first free core of two, in the order of waiting, and turns counted work into time. Its weights were fitted to the stages above.

| Two halls, an early form of the design | Real | Simulated |
|---|---|---|
| 14 a core | 82% | 83% |
| 20.5 a core | 55% | 69% |

It also showed the collapse of the old rules, in a form before those weights. **It is too kind past capacity,** because its steps run to their end. Linux lets the relay interrupt an answer, which then goes to the back: one of 7 ms took 35 to 45.
Its counts are fixed, so it shows no gain from faster code until they are changed. A run costs nearly as much CPU as a real one, but needs no quiet cores.

## What each remedy costs

Forced on the two halls in virtual time without load, which have 93.7% good fixes. The savings are from the real stages.

| Remedy | Points lost | Saves, ms | Used on a crowded core |
|---|---|---|---|
| One rung of wrong peers | None (94.9%) | Little | From a span of 0.06 s |
| No own last part | 0.2 | 1.7, a sync and two steps, at the busiest time | Likewise, among 16 peers whose ranges limit the ride |
| Steering after the deadline | None | 0.8, among the answers | Always |
| Messages 40 ms earlier | 2.6 | A tenth more time for all that follows | From 0.07 s, up to 0.1 s earlier |
| 36 peers of 49 | 2.2 | 2.4 by the stages | No: see below |
| The first 0.26 s skipped | 3.2 | 1.5, when the core is idle | Only at the longest span |

## The design

- A wait for a core never causes haste, and only a dated grid that reaches a tracking device can ask for a head start.
- Answers take slots in a *span* that ends at 1.18 s. Each device lengthens it while its own late slots wait over 25 ms, and for each miss.
- A device without a fix keeps a late slot. Its answer is cheap, and with few grids it lost count of its companions in a tunnel.
- One long wait is a pause, and moves no slot.

| Good fixes | Before | With slots by waits | And all of the above but the cold start's rule |
|---|---|---|---|
| Two halls, 14 a core, real | 67% | 82% | |
| The small metro, 17 a core, real | 39%, on six shared cores | | 68% |
| Two halls, 20.5 a core, simulated | | 37%; 44% with earlier messages; 68% without the own part too | 69% |
| One hall, 27 a core, real: good, sound, missed | 0, 35, 27% | | 11, 48, 31% |

The builds of one row also differ by other savings of about a tenth of the CPU.

## The result

These are of 57d74adf, on new seeds. It also has cheaper answers and a narrower ride than 8a684e8c, and takes 0.84 of its CPU, so not all of the gain is this design's. The machine was quieter than above.

| Real daemons | Devices a core | Good at 8a684e8c | Now | Sound | Missed | Good fixes a second and core |
|---|---|---|---|---|---|---|
| Two halls, unloaded, in virtual time | | | 96% | 100% | 0 | |
| Two halls | 14 | 74% | 92% | 99% | 0.2% | 12.7 |
| | 20.5 | 4.5% | 74% | 99% | 0.7% | 15.1 |
| The small metro, on its earlier seed | 17 | | 85% | 99% | 0.4% | |
| One hall of 41, 54 and 62 | 20.5 | | 85% | 99% | 0.4% | 17.4 |
| | 27 | | 41% | 86% | 6% | 11.2 |
| | 31 | | 21% | 64% | 20% | 6.5 |

The simulator gave the two halls 91, 87 and 63% at 10, 14 and 20.5 a core. Its counts had not followed all the savings, so it is now the harsher of the two below capacity.
No promise broke, but only the test `CrowdedMachine` was audited.

**On 32 machines the gain is far smaller.** They were slower, at 42 ms for a device-second, and gave about a tenth of their time to their tunnels. The metro's lines ran for 180 s, on one seed at each load.

| Devices a core | Idle | Good from 30 s | Missed | 8a684e8c on the same machines |
|---|---|---|---|---|
| 4.8 | 72% | 77% | 1.0% | |
| 10 | 46% | 61% | 2.8% | |
| 21 | 10% | 3.5%, and 31% sound | 34% | 0%, 32% sound, and 33% missed |

At 10 a core even the late slots had only 70% good fixes, with a median bound of 67 m against 62 at 4.8. That fits the cost of earlier messages, but was not traced. At 21 the whole second is full, and the median cold start takes 30 s.

**These halls do not sleep,** even without load. Their median bound is 59 m, and a device sleeps only where its own and all its peers' are usually under 62. That rule was left alone.

## Failures and wrong guesses

- **A span that follows every slot's wait runs away.** Early slots wait for signatures, which no span moves. It reached its limit with the last 50 ms idle, and gave 37% in the small metro. Waits now count by the square of the slot's place.
- **Dropping the earliest slots** is whole in 7e7e2c0e. Such a device served its peers, said `resting`, and checked their messages after the deadline. At 27 a core, side by side, it gave 18% good and 38% sound, against 14 and 51.
  At 20.5 it gave 42 and 70, against 44 and 85. That is [the second time](waiting-for-a-core.md#why-rests-are-no-longer-planned) that planned rests cost more true fixes than they won good ones. With 44% resting, a quarter of the other answers were still late, which is not traced.
- **Seven tenths of a middling crowd's peers** gave 55% against 60% on real daemons, and 63% against 70% simulated. An early slot has few grids already.
- **Messages that follow the slots on a swamped core,** up to 0.3 s early, with earlier slots for searchers (1ab2676c). The early slots got their grids, but no fewer answers were late, and the bounds passed 75 m. These ran side by side, on one hall from a cold start with coarse assistance, beside other work:

  | Good, sound, missed, in % | 8a684e8c | As kept | With that change |
  |---|---|---|---|
  | 28 a core | 0, 64, 12 | 30, 76, 14 | 0, 80, 17 |
  | 32 a core | 0, 20, 45 | 3, 28, 49 | 0, 31, 67 |

- **Slices of 3 and of 100 ms** made no difference that the noise would show.
- **The simulator first had the log's lag include the wait for a core,** which real daemons no longer do. That sent its messages 0.1 s early.
- **One quiet epoch used to end the span.** A device that was stopped in every second then missed two answers in three.

## The main loop

A daemon makes about 110 system calls a second, and wakes 16 to 19 times. Among 24 daemons the kernel had 3.9% of their samples and the allocator 3.3%, against 13% for signatures. No call was worth removing, and nothing was changed.
A crowded device saves two steps and a sync with its own part.

## What stands in the way

About 17 ms of each device must fit between its message and the deadline, and 7 of them into the last 170 ms. With the relay, that is full at about 14 devices on one of these cores. For 25, signatures and the answer must each take about half as long,
or the layout must be solved before the last grids come. A bound with more room would also make earlier messages cheaper.

# A device that only waits for a core

## The problem

At 2a8cfd6a the metro's lines had 42% good fixes on real machines with 73% of their CPU idle, and 61% in virtual time. At 20 devices a core they had none.

All real runs here are of one hall at 15 to 20 dB-Hz, by multicast, without a list or timestamps, on 2 or 4 slow Xeon cores of a busy machine. Its host withheld up to 17% of the CPU. Each figure is one run of one seed, so only large differences count.

## The cause

Each device printed its timetable in each epoch. A hall of 28 on four cores, two thirds idle, had 50% good fixes, and 76% in virtual time.

| Median | Virtual | Real |
|---|---|---|
| Hurried | Never | 60% of epochs |
| The answer begins, s | 1.18 | 1.12 |
| The sent part ends, s | 0.86 | 0.78 |
| Ranging ends, s | 0.73 | 0.60 |

1. **The searches of the cold start began a haste of 30 epochs,** although the machine was idle again after 5.
2. **One late answer kept the margin wide for 40 s.**
3. **An early answer took its missing grids for a slow link,** and asked for a head start. A multicast follows all but a tenth of those who ask, so three early devices aged the ranges and windows of the whole hall. That is why late answers were no better than early ones.
4. **The log's lag included the wait for a core,** which shortened the sent part again.

## The design

- The thread's CPU time, over the time for which it wanted a core, is the device's own share of the load. Only that share can call for haste or less signal, and searches call for neither unless the processor is slow.
- A grid asks for a head start only if it would have been late for the usual answer at 1.18 s. It is dated by the kernel's stamp, less its sender's own delay.
- The log's thread times the disk.
- Answers take slots across the margin, and a scheduler slice of 30 ms.
- Each miss raises a pressure. The device then moves its slots earlier, and keeps 64 peers if its bound can spare the rest.
- An answer whose core comes too late is left out, with the reason `resting`.
- A device that still misses about one deadline in four sheds as a slow processor does, for as long as its answers take over 160 ms.

| Devices a core | Good at 2a8cfd6a | Now | Sound at 2a8cfd6a | Now | Missed at 2a8cfd6a | Now |
|---|---|---|---|---|---|---|
| 14 | 17% | 75% | 98% | 98% | 0.9% | 1.7% |
| 16.5, two runs | | 65%, 77% | | 94%, 97% | | 4.5%, 1.7% |
| 17, a tenth of the CPU withheld | 0% | 5% | 95% | 95% | 3% | 5% |
| 22 | 0% | 0% | 70% | 88% | 21% | 10% |
| 11, from the metro's coarse assistance | 32% | 74% | 98% | 97% | 0.5% | 2.9% |
| 20, likewise | 0% | 1% | 18% | 86% | 69% | 11% |

Each pair ran side by side, on two cores each. The new build also has the narrower bounds and cheaper correlators of the same days. **Good fixes still fall off a cliff past capacity.** It has only moved.

What an early answer costs by itself, with no head start (virtual time, 32 devices, after [the newest ranges](../position/newest-ranges.md)):

| Margin, s | 0.07 | 0.12 | 0.15 | 0.20 |
|---|---|---|---|---|
| Good | 96% | 95% | 90% | 58% |
| Peers | 30 | 26 | 22 | 16 |

So slots end at 0.16 s until a deadline is missed. With 0.2, real devices in the first slots had 9 to 12 peers, since their senders were late too.

## Why rests are no longer planned

From 302b52db on, a device under pressure planned to leave out up to two answers in three, and still sent its grids. With 42% of the answers left out at random (virtual time), 74% of the others were good, against 76% without rests.
In the one hall, good fixes then levelled off: 57% at 16 a core. That design is whole in af48e79d.

The metro's lines on 32 machines refuted it. They were about 1.3 times slower than those of the first run.

| Devices a core | Good at 2a8cfd6a | With planned rests | Sound at 2a8cfd6a | With planned rests |
|---|---|---|---|---|
| 4.8 | 38% | 73% | | |
| 10 | 22% | 57% | 81% | 78% |
| 21 | Almost none | 2% | 59% | 18% |

A rest saves only the answer, so a resting device still took 20 ms of a second. The hall had fine assistance and no tunnels, and its limit was the time before the deadline. The metro's limit is the whole second, in which cold devices starved.
A rest that frees the CPU must also drop the window and the signatures, for many seconds. That needs a cold start afterwards, and blinds the monitor while the envelope still covers the device, so it was not built.

## Each step, up to planned rests

| Step | Load, devices a core | Good before | After |
|---|---|---|---|
| Causes told apart, slice, shorter memory | 7 | 50% | 71% |
| The same | 16 | 16% | 18% |
| Slots | 16 | 15% | 26% |
| No head start at all, with rests only when it is too late | 16 | | 8 to 14% |
| Planned rests. The newest ranges came in the same build | 12 and 16 | | 65% and 41% |
| Earlier slots before any rest | 11 and 16 | 75% and 54% | 80% and 57% |

A model of one core with answers of 8 ms (`shared_core_test.cpp`) gave these timely answers a second. Its margin holds 25.

| Devices | 10 | 15 | 20 | 25 | 30 | 45 |
|---|---|---|---|---|---|---|
| Lateness forgotten by 12% an epoch, half of a slot's delay counted | 9.92 | 14.35 | 18.46 | 22.10 | 22.78 | 23.24 |
| By 5%, three quarters counted | 10.00 | 14.86 | 19.23 | 22.53 | 22.95 | 23.68 |

At 45, the device that rested most had 75% of the mean. Rests ended two epochs after the load.

## The pool's size

In virtual time, with the limit forced, from 16 s on. One seed each.

| Most peers | 110 devices at 14 to 19 dB-Hz | Answer, ms | 240 at 15 to 20 | Answer, ms |
|---|---|---|---|---|
| The link's, about 100 | 97% | 19.5 | 79% | 30 |
| 64 | 95% | 13.2 | 87% | 23 |
| 48 | 90% | 11.5 | | |
| 32 | 24% | 13.4 | | |

The step to 32 is therefore gone. 64 is not the default, because it loses two points in the smaller crowd, and fainter crowds were not measured. Why the larger crowd gains is not traced. That run had hardly left its start.

## Failures and wrong guesses

- **A long slice does not make a queue.** Any thread with a shorter slice preempts an answer, which then goes to the back. An answer of 8.5 ms took 50. Slots keep few answers running at once.
- **A longer turn for the relay** saves 0.15 ms a device-second at 8 ms, and 0.3 at 16. It gave no more good fixes (15% and 26% at 4 ms, 13% and 16% at 16), and makes the link slower than the scenario says. It stays at 4.
- **The head start first went on growing.** The thread that watches a call reads the socket when a step is overdue, and dated those datagrams by that reading.
- **A share of rests that rose and fell by fixed steps was unfair.** It is a random walk, and one device had 34 answers where the mean was 73.
- **Ranging planned ahead** was not built. A driver of an earlier release would start such a request at once, and its range would seem newer than it is. [Cheaper steps](cheaper-answers.md) showed that little was to be gained.

## Checks

With rests forced in about half of all epochs, 106 small regression scenarios of liars, repeaters, rides and clock jumps ran audited. One broke a bound: `twins/pair_meets_a_crowd_later`, which is outside the envelope, and breaks the same two without rests.
A short hunt with forced rests had no violation or false claim in 5,806 covered fixes, but few of them were pooled.

**A roll of the keys does no slow work on the device's thread.** `Keys.RunningDaemonsLoseNoFix…` once gave three `late` lines at a roll's epoch. In one traced run, no step from the revocation on took over 7 ms of CPU, and the host's loop took at most 0.3.
A stall of the whole machine would explain three at once, but that is not shown.

## What is left

[A later design](levelling-off.md) replaces the pressure, the overrun and the slots of this one.

- Past capacity, good fixes go to zero. Once a tenth of a venue is hurried, its head start ages everyone's ranges. Hurried devices that sent at the usual time, and asked for nothing, might let the others stay good.
- Near capacity 1 to 5% of epochs are missed.
- The last design has not run on many machines, or under `--stagger`.
- Linux before 6.12 ignores the slice. That case was not measured.

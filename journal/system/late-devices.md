# Why real daemons lost good fixes that virtual ones kept

## The problem

With 120 daemons on 8 cores no epoch was missed, yet 1 to 2 points of good fixes were lost against b367a66, and more under load. [The suspects](cpu-results.md#what-got-worse) were sleep and the load shedder.
Figures here are good and missed epochs in %, from 30 to 50 s of a load of `overload.py`. Four loads ran side by side, each on 8 cores of an idle machine of 32. No run broke a promise, and none of these was audited.

## Switching suspects off

These are `copies:200` with the switches of the commit "Keep the traces and switches of the late devices". The host withheld 25, 3 and 124 s of CPU, so they are noisy.

| Seed | 739121 | 739122 | 739123 |
|---|---|---|---|
| As it was | 92.3, 2.3 | 98.5, 0.6 | 99.4, 0.2 |
| No sleep | 94.0, 0.2 | 97.1, 1.0 | 93.8, 3.1 |
| No shedding | 98.5, 0.15 | 98.9, 0.8 | 21.3, 54.8 |
| 4 ms for a hurried search for rides | 95.6, 1.05 | 99.5, 0 | 82.7, 3.0 |

`canopyd` took 18.5 to 21.5 ms with sleep, and 23 to 25.6 without. So the shedder prevents a collapse, and no suspect was the cause.

## The causes

Each device then printed its timetable and the terms of its bound in each second. On seed 739121, of 3,615 fixes of settled devices, 7 were wide in virtual time on correlator outputs and 11 on IQ samples. So the loss needed real time.
Under load, most wide bounds were set by the reach of the peers' ride, which only new ranges limit. **The ranges were old or missing,** for two reasons:

- **The head start ran away.** It grew for as long as any grids came late. But hurried peers cut no early part, and none sends before 0.52 s, so it rose towards its limit of 0.68 s, and sleepers followed it.
  The burst of ranging took that for a slow link and moved earlier twice as fast. Its median end was at 0.07 to 0.5 s, where virtual devices have 0.73.
- **Late steps dropped requests.** The radio's limit passes each late step on to the next second, and a request that had slipped by 50 ms was left out. A device that waits 0 to 60 ms for a core made 70% of its requests.

Forcing the hurried timetable on 200 virtual devices gave only 9 such bounds in 5,700, against 120 to 380 among real ones. That pointed from the timetable to the late steps.

Two more causes showed under load. The own part was correlated while others' answers wanted the cores. And a window that had shed its start ended at 0.66 s, too late for peers that answer at 0.91 s, so a fix had 9 to 20 grids of 40.

## The first change

A grid that is only just late raises the head start no further than 0.07 s past what its sender has followed. A burst leads its message by no more than its results are measured to take. The two were not measured apart.

| Seeds 739121 to 739123, in turns | Before | 2cc7d006 |
|---|---|---|
| `copies:120` | 98.8, 98.3, 99.2 | 99.3, 99.5, 99.6 |
| `copies:200` | 94.8, 96.3, 97.7 | 97.2, 97.6, 98.9 |
| `venue:200` | 83.5, 84.6, 93.4 | 87.9, 91.8, 97.3 |
| `surge:200+160` | 1.3, 0.5, 20 | 8.4, 2.2, 41 |
| From 5 s after it | 94.9, 96.9, 95.1 | 99.4, 99.3, 99.6 |

## The changes for a hurried device

Each figure is one run, on one of the seeds 9111 to 9113. The same build differs by several points between runs, so small differences show nothing.

| On top of the first change | `venue:200` | `copies:200` |
|---|---|---|
| Nothing | 87.2, 3.6; 91.3, 1.5 | 97.1, 1.0; 97.1, 0.1 |
| **The window ends 0.12 s before the answer** | 95.7, 0.1; 91.5, 0.4; 94.5, 0.4 | |
| 0.2 s before it | 94.1, 0.5; 96.9, 0.7 | 99.3, 0.4; 98.4, 0.9 |
| 90 ms to spare before the deadline, in place of 40. **80 stayed** | | 97.1, 0.7; 95.7, 0; 96.0, 0 |
| **A few faded peers leave the pool,** as among sleepers | | 97.7, 1.2; 97.6, 0.8 |

A third run of the first row gave 39 and 84% good, while the host withheld 154 s.

| On top of those in bold | `venue:200` | `copies:200` |
|---|---|---|
| Nothing | 91.6, 0.3; 95.9, 0.7 | 96.6, 0; 99.5, 0 |
| The burst ends 0.14 s before the sent part does | 94.0, 0.5; 94.8, 0.3 | 98.7, 0.5 |
| 0.26 s | 95.7, 0.2 | |
| 0.2 s | 96.6, 0; 96.6, 0.2 | 98.9, 0 |
| That, and faded peers stay | 95.0, 0.3 | |
| That, and 4 ms for the search for rides | 96.0, 0.5 | |
| That, and at least 0.62 s are sent | 90.6, 0.3 | 98.0, 0.1 |
| **That, and a request may slip by 150 ms** | 98.6, 0.2; 98.6, 0 | 99.5, 0 |

The short search for rides was a wrong guess: under a tenth of the wide reaches had used it up. Making all requests at once gave 32 and 35 wide reaches in place of 9, in virtual time.

| A shed window's start, sent end and own end, on the first change alone | 360 devices | 280 |
|---|---|---|
| 0.46, 0.66, 0.90, as it was | 2.5, 37 | 94.6, 1.4 |
| **0.26, 0.52, 0.74** | 37, 9; 10, 19 | 88.5, 0.8 |
| 0.20, 0.46, 0.70 | 59, 5 | 86.6, 0.2 |
| 0.12, 0.46, 0.70 | 13, 15; 4, 21 | 89.3, 0.5 |
| 0.28, 0.48, 0.70 | 14, 14; 62, 3 | |
| 0.20, 0.48, 0.78 | 16, 17; 52, 4 | |

The earlier windows cannot be ranked by these runs, so we took the one that needs no time of its own: 0.52 s is any hurried device's earliest end.
**It has a price.** At 280 devices, where only half shed signal, it lost 6 points on one seed. With the earlier burst that load had 91 to 92% on another, and it was not run with the longer slip.

## Result

| Seeds 846201 to 846203 | Asked | Good | Missed | `canopyd`, ms |
|---|---|---|---|---|
| `copies:120` | 99 | 99.79, 99.70, 99.66 | 0 | 22.7 to 23.0 |
| `copies:200` | 99 | 99.51, 99.59, 99.41 | 0 | 21.5 to 21.6 |
| `venue:200` | 99 | **98.36**, 99.17, **97.85** | 0, 0.08, 0 | 24.2 to 24.6 |
| `surge:200+160` | 50, and 5 missed | **46.0**, 60.4, 83.1 | 4.4, 2.5, 0.8 | 15.2 to 15.4 |
| From 5 s after it | 99 | 99.54 in each | 0 | |

b367a66 had 99.8 to 99.9% at 200 on other seeds, so about 0.4 points are still lost. Its runs on these seeds gave no figure, since its `canopy check` refused the script's options.
In the last traces, the venue's remaining wide bounds were of the peers' ride and the geometry. There half of a device's peers may be wrong, so each late grid counts.

Twenty-four audited virtual runs (seeds 846301 to 846324) gave 30 devices a `slow_cpu` of 40 to 90, and hops and rides of 100 m/s that begin all through the second. No bound broke, and no claim was false.
Two audited runs of `copies:280` in real time kept every promise too (seeds 846211 and 846212). They shared their machine with other work, and had 60.5 and 94.3% good, with 8.9 and 3.7% missed.

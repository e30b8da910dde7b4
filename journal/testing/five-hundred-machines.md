# The city and the metro on 500 machines

[The question](city.md#the-question-for-many-machines) was for 1,000 machines, but only 500 could be had. So each run has half of its devices at the same density, and the whole interchange of 2,000.
Nothing was measured at 40,000 or 100,000 devices. A machine's share [does not grow with the city](../system/placing-a-connected-city.md), so we expect the same rates there, a little higher for the interchange's smaller part.

## Method

Commit 2eedb7df ran in real time on samples with `--audit`, on one set of 500 virtual machines of two cores with an MTU of 1500. Some were of an older processor. Their hosts took 6% of the median machine's time, and up to 44%. Each column is one seed under one sky, with no equipment. The commands are [the rehearsal's](city.md#method).

In the city, from 100 s, eleven machines lost power for 7 s, and one of them came back with an empty disk. Ten had 100 disk operations a second for 18 s, one was frozen for 10 s, and fifty were cut off for 15 s.

## Results

Rates are of eligible seconds with signal from 30 s on.

| | Target | `city.toml`, with faults | `metro.toml` | `metro.toml --stagger`, for 100 s |
|---|---|---|---|---|
| Devices, and devices a core | | 19,792, 20 | 20,140, 20 | 51,280, 51 |
| `--scale`, seed | | 0.182, 6501 | 0.182, 6504 | 0.5, 6502 |
| Violations, in fixes | 0 | 0 in 1,393,928 | 0 in 1,808,406 | 0 in 81,695 |
| Worst error over its bound | | 0.17 | 0.23 | 0.03 |
| False claims | 0 | **1** | 0 | 0 |
| Links over their budget, and the highest kbit/s | 0 | 0, 274 | **2**, 354 | **88**, 1,256 |
| Named grids that were not traced to a log, as a full summary keeps only a sample of senders | | 16% | 39% | 0 |
| Good and sound, outside the faults | 87%, 97% | 8.1%, 43% | 28%, 60% | 0%, 0.2% |
| The same in the interchange | 90% good | 0%, 18% | 0%, 20% | 0%, 0% |
| The same among fewer than ten | | 0%, 17% | 0%, 28% | 0%, 0% |
| The same during the faults, on unharmed machines | Within 10 points | 6.5%, 46% | | |
| The same on failed machines | | 1.9%, 22% | | |
| `missed` after a first fix, and before one | 0.1% | 39%, 8% | 26%, 7% | 16%, 80% |
| Trains' waits for a good fix, at 90% | 5 s | Never | Never | Never |
| The median machine: `canopyd` and the world, ms for each device-second | | 28, 5 | 25, 5 | 11, 4 |
| Its idle time | | 14% | 18% | 0% |
| Its partners, and kB sent in a second | | 88, 365 | 30, 606 | 30, 670 |

## What they show

- **No bound broke in 3.3 million fixes,** through starvation and five kinds of fault. The false counts of the rehearsals are gone, with [their two causes mended](../bugs/starved-neighbours-send-no-beacons.md).
- **One `sound_lever` was false,** by 1.15: 61.8 m against 53.9, for device 1615336861 at 45 s, before any fault. Its sound bound held. The machines' raw records were too large to keep, so it is not traced.
- **Starved machines break the link's budget in the interchange,** even at the brief's density. That is not traced either. The rehearsal inferred that daemons without a core stay in the cells that they have joined.
- **The machines were full.** The lines alone gave 49% on [32 faster machines](../system/where-the-time-goes.md#after-the-queue-of-answers), at 25 ms for each device-second. Here they took 32 to 35, the tunnels took 9% of the cores, and the hosts 6%. A missed answer ran for 25 ms and waited 480 for its core. So the last were last for want of a core, and they were spread over all machines.
- **The interchange has no good fix,** and half of its answers are missed. The rehearsal found a crowd of 350 as poor in virtual time, so CPU alone will not mend it.
- **The city is worse than the metro at about the same load.** Its stations overlap trains and passages, whose devices have almost no good fix. The geometry, at 5.6 ms, is its dearest stage.
- **The faults can hardly be read** beside so much overload. Unharmed machines lost 1.6 points of 8.1. At 122 s, after the last fault, the sound rate fell from 47 to 29% for a second, on unharmed machines too. That is not traced.
- **At 51 a core almost nothing starts.** Four fifths of the seconds come before a first fix, so shedding does not level off from a cold start at that load.

## What to do next

1. Give crowds of 300 and more a strict bound, in virtual time first.
2. Take the geometry out of the answer's span, and solve only what moved.
3. Let a starved machine start its devices in turn, so that some fix while the others wait.
4. Keep the audit's records of a device whose claim is false.

## Where the time goes in the city

Machines: 500. Devices: 19792, for 180 s.
From 30 s on, 7.6% of the seconds with signal had a good fix, and 47.4% were missed.
The first two tables have the 489 of 500 with a whole profile.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 17% | 68% | 12% | 3% |  |  |  |
| Scans and steering | 12.17 | 1.28 | 8.57 | 14.01 | 4.37 | 0.60 | 7.3 |
| Filters, correlators, time | 5.75 | 5.20 | 3.49 | 6.18 | 5.11 | 1.80 | 2.8 |
| Signatures | 4.67 | 4.16 | 2.96 | 4.87 | 4.12 | 0.16 | 25.8 |
| Geometry | 3.14 | 6.62 | 3.13 | 5.28 | 5.56 | 0.20 | 27.8 |
| Integrity | 0.43 | 1.20 | 0.20 | 0.47 | 0.93 | 0.17 | 5.5 |
| Fusion | 0.51 | 1.40 | 0.22 | 0.70 | 1.08 | 0.12 | 9.0 |
| Link | 0.89 | 0.94 | 1.00 | 1.35 | 0.95 | 0.06 | 15.8 |
| Allocation | 0.89 | 0.96 | 0.58 | 0.96 | 0.90 | 0.00 |  |
| Kernel and log | 6.03 | 3.18 | 2.95 | 4.73 | 3.68 | 0.40 | 9.2 |
| libm, libc, main loop, output | 3.74 | 2.59 | 2.36 | 3.12 | 2.78 | 0.10 | 27.8 |
| **canopyd** | 38.23 | 27.52 | 25.45 | 41.68 | 29.49 | 3.61 | 8.2 |
| Generator and recorder |  |  |  |  | 3.16 | 0.60 | 5.3 |
| Relay |  |  |  |  | 2.23 | 0.35 | 6.4 |
| **together** |  |  |  |  | 34.89 | 4.56 | 7.7 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 33.8 | 57.2 | 62.7 | 68.9 |
| sending | 3.1 | 5.1 | 6.8 | 9.1 |
| disk | 0.1 | 0.2 | 0.2 | 0.2 |
| other kernel | 4.1 | 7.9 | 10.2 | 13.2 |
| other programs | 4.9 | 9 | 12.5 | 16 |
| idle, with a disk busy | 0 | 0.1 | 0.1 | 1.8 |
| idle | 0.1 | 12.2 | 25.3 | 41 |
| stolen | 0.2 | 5.8 | 12.7 | 36.5 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 23566 | 3 | 18, never, never | 17, 47, never | red-train 30%, green-train 18% | missed 100%, absent 0% |
| cold start, to a good fix | 23566 | 3 | never, never, never | 111, never, never | interchange 20%, red-train 19% | missed 66%, wide 33% |
| return, to a fix | 8869 | 2 | 9, never, never | 8, 31, never | red-train 49%, green-train 48% | missed 95%, searching 3% |
| return, to a good fix | 8869 | 2 | never, never, never | never, never, never | red-train 48%, green-train 43% | missed 54%, wide 41% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 4177 | 182 | 248 | 45.51 | 349.87 | 0 | 10% |
| tracking | 1418886 | 135 | 246 | 25.65 | 189.74 | 33 | 12% |
| tunnel | 235151 | 210 | 248 | 21.70 | 208.94 | 0 | 14% |
| return | 13292 | 216 | 248 | 63.70 | 409.78 | 0 | 12% |
| all | 1671506 | 149 | 247 | 25.45 | 194.59 | 28 | 13% |
| the slowest 1% | 23091 | 248 | 249 | 30.35 | 332.71 | 23 | 16% |
| missed while tracking | 1005978 | 249 | 306 | 26.58 | 484.96 | 0 | 9% |

The largest causes of seconds with signal and no good fix, over the whole run:

```
    strict  forced   sound  cause
    22.77%           4.38%  wide: ride. Try accelerometers, or ranging that reaches further
    18.01%          18.01%  missed: silent
    17.09%          17.09%  wait from the start: silent. Try ranging with timestamps, or closer assistance
    13.67%          13.67%  missed: resting
     9.00%                  wide: own_signal, crowd_too_weak. Try anchors
     2.52%           2.52%  wait after a tunnel: silent. Try ranging with timestamps, or closer assistance
     2.18%                  wide: peers, crowd_too_weak. Try anchors
     2.06%                  wide: own_signal, repeater_possible. Try anchors, or a list of neighbours
```

## Where the time goes in the metro

Machines: 500. Devices: 20140, for 180 s.
From 30 s on, 27.7% of the seconds with signal had a good fix, and 34.4% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 17% | 70% | 11% | 2% |  |  |  |
| Scans and steering | 12.42 | 1.02 | 8.34 | 17.79 | 4.02 | 0.60 | 6.7 |
| Filters, correlators, time | 5.97 | 5.62 | 3.41 | 7.09 | 5.45 | 1.80 | 3.0 |
| Signatures | 4.16 | 3.18 | 2.65 | 4.06 | 3.30 | 0.16 | 20.6 |
| Geometry | 2.65 | 4.60 | 2.71 | 3.63 | 4.05 | 0.20 | 20.3 |
| Integrity | 0.42 | 1.22 | 0.19 | 0.46 | 0.96 | 0.17 | 5.6 |
| Fusion | 0.46 | 1.33 | 0.19 | 0.59 | 1.04 | 0.12 | 8.7 |
| Link | 0.83 | 0.84 | 0.84 | 1.04 | 0.84 | 0.06 | 14.0 |
| Allocation | 0.89 | 0.90 | 0.56 | 0.97 | 0.86 | 0.00 |  |
| Kernel and log | 5.00 | 3.05 | 2.96 | 4.75 | 3.39 | 0.40 | 8.5 |
| libm, libc, main loop, output | 3.79 | 2.49 | 2.28 | 3.18 | 2.69 | 0.10 | 26.9 |
| **canopyd** | 36.60 | 24.25 | 24.13 | 43.57 | 26.62 | 3.61 | 7.4 |
| Generator and recorder |  |  |  |  | 3.36 | 0.60 | 5.6 |
| Relay |  |  |  |  | 2.37 | 0.35 | 6.8 |
| **together** |  |  |  |  | 32.35 | 4.56 | 7.1 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 23.3 | 53.3 | 59.3 | 63.5 |
| sending | 3.7 | 5.6 | 7.2 | 9.5 |
| disk | 0.1 | 0.2 | 0.2 | 0.2 |
| other kernel | 4 | 7.5 | 9.5 | 12.8 |
| other programs | 6.2 | 10.4 | 12.9 | 15.8 |
| idle, with a disk busy | 0 | 0.1 | 0.1 | 0.1 |
| idle | 0 | 15 | 28.6 | 42.1 |
| stolen | 0.3 | 5.9 | 12.1 | 44.1 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 24171 | 3 | 17, 122, never | 16, 49, never | red-train 28%, interchange 20% | missed 100%, absent 0% |
| cold start, to a good fix | 24171 | 3 | 49, never, never | 45, never, never | interchange 36%, red-train 28% | missed 75%, wide 23% |
| return, to a fix | 8272 | 2 | 5, 24, never | 5, 18, never | red-train 54%, green-train 33% | missed 98%, searching 1% |
| return, to a good fix | 8272 | 2 | 17, never, never | 16, never, never | red-train 66%, green-train 25% | missed 53%, wide 41% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 3950 | 173 | 248 | 43.08 | 371.93 | 0 | 9% |
| tracking | 1821208 | 132 | 245 | 22.31 | 163.61 | 32 | 11% |
| tunnel | 271077 | 192 | 248 | 20.00 | 175.81 | 0 | 11% |
| return | 12619 | 207 | 248 | 68.08 | 347.03 | 0 | 10% |
| all | 2108854 | 143 | 246 | 22.33 | 166.66 | 28 | 11% |
| the slowest 1% | 26589 | 247 | 249 | 28.74 | 322.02 | 24 | 16% |
| missed while tracking | 733103 | 249 | 312 | 24.85 | 474.96 | 0 | 11% |

The largest causes of seconds with signal and no good fix, over the whole run:

```
    strict  forced   sound  cause
    20.83%           2.58%  wide: ride. Try accelerometers, or ranging that reaches further
    16.50%          16.50%  wait from the start: silent. Try ranging with timestamps, or closer assistance
    12.40%          12.40%  missed: silent
    10.15%          10.15%  missed: resting
     5.39%                  wide: own_signal, crowd_too_weak. Try anchors
     2.81%                  wide: own_signal, repeater_possible. Try anchors, or a list of neighbours
     1.83%           1.83%  wait after entry: silent. Try ranging with timestamps, or closer assistance
     1.24%           1.67%  wide: ionosphere. Try a roof receiver's all-clear
```

## Where the time goes in the metro at 51 a core

Machines: 500. Devices: 51280, for 100 s.
From 30 s on, 0.0% of the seconds with signal had a good fix, and 96.5% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 77% | 7% | 11% | 4% |  |  |  |
| Scans and steering | 2.55 | 1.45 | 2.81 | 2.59 | 2.50 | 0.60 | 4.2 |
| Filters, correlators, time | 1.13 | 3.43 | 1.07 | 0.86 | 1.28 | 1.80 | 0.7 |
| Signatures | 2.13 | 1.85 | 1.80 | 2.33 | 2.08 | 0.16 | 13.0 |
| Geometry | 0.66 | 1.36 | 0.72 | 0.79 | 0.72 | 0.20 | 3.6 |
| Integrity | 0.07 | 0.34 | 0.05 | 0.05 | 0.08 | 0.17 | 0.5 |
| Fusion | 0.03 | 0.29 | 0.02 | 0.03 | 0.05 | 0.12 | 0.4 |
| Link | 0.39 | 0.41 | 0.41 | 0.45 | 0.39 | 0.06 | 6.6 |
| Allocation | 0.31 | 0.39 | 0.27 | 0.29 | 0.31 | 0.00 |  |
| Kernel and log | 2.12 | 1.78 | 1.55 | 1.54 | 2.00 | 0.40 | 5.0 |
| libm, libc, main loop, output | 1.50 | 1.36 | 1.24 | 1.21 | 1.45 | 0.10 | 14.5 |
| **canopyd** | 10.88 | 12.66 | 9.92 | 10.13 | 10.87 | 3.61 | 3.0 |
| Generator and recorder |  |  |  |  | 3.14 | 0.60 | 5.2 |
| Relay |  |  |  |  | 1.49 | 0.35 | 4.3 |
| **together** |  |  |  |  | 15.50 | 4.56 | 3.4 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 30.2 | 61.1 | 65.3 | 70.6 |
| sending | 5.9 | 8.4 | 9.8 | 20.5 |
| disk | 0.1 | 0.2 | 0.3 | 0.3 |
| other kernel | 10 | 12.1 | 13 | 14.2 |
| other programs | 7.2 | 11 | 12.7 | 17.8 |
| idle, with a disk busy | 0 | 0 | 0 | 0 |
| idle | 0 | 0 | 0.2 | 0.7 |
| stolen | 4.7 | 6.6 | 9.7 | 36.4 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 56320 | 3 | never, never, never | never, never, never | red-hall 22%, blue-busy 14% | missed 100%, absent 0% |
| cold start, to a good fix | 56320 | 3 | never, never, never | never, never, never | red-hall 21%, blue-busy 14% | missed 97%, wide 2% |
| return, to a fix | 10364 | 2 | never, never, never | never, never, never | red-train 56%, green-train 43% | missed 100%, searching 0% |
| return, to a good fix | 10364 | 2 | never, never, never | never, never, never | red-train 57%, green-train 43% | missed 99%, wide 0% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 7412 | 166 | 247 | 21.85 | 644.12 | 0 | 20% |
| tracking | 103985 | 152 | 244 | 16.62 | 472.79 | 2 | 38% |
| tunnel | 6648 | 168 | 247 | 15.68 | 547.52 | 0 | 46% |
| return | 1377 | 168 | 246 | 17.12 | 566.11 | 0 | 46% |
| all | 119422 | 154 | 245 | 16.90 | 488.66 | 1 | 37% |
| the slowest 1% | 1371 | 247 | 249 | 18.63 | 688.74 | 1 | 38% |
| missed while tracking | 267854 | 249 | 272 | 10.28 | 759.24 | 0 | 26% |

The largest causes of seconds with signal and no good fix, over the whole run:

```
    strict  forced   sound  cause
    79.10%          79.10%  wait from the start: silent. Try ranging with timestamps, or closer assistance
     5.78%           5.78%  wait after entry: silent. Try ranging with timestamps, or closer assistance
     5.76%           5.76%  missed: silent
     4.90%           4.90%  wait after a tunnel: silent. Try ranging with timestamps, or closer assistance
     1.77%           1.77%  wait from the start: down
     1.53%                  wide: own_signal, repeater_possible. Try anchors, or a list of neighbours
                     0.74%  wide: ionosphere. Try a roof receiver's all-clear
                     0.52%  wide: satellites
```

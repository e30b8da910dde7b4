# The connected city on many machines

## The question for many machines

One machine shows that a share of `scenarios/city.toml` [does not grow with the city](../system/placing-a-connected-city.md). It has no tunnels, no power to lose, and no machine of just two cores.
So: **at 20 devices a core, what do a city's machines give before, during and after five kinds of fault, and does every step of the run on 1,000 machines fit its time and its 64 kB of records?**
The smallest cluster that answers it has 40 machines of two cores: two districts, so that trains cross between teams.

The first run was past the knee, so its faults hardly showed. **At 10 devices a core, how far do the faults lower the rates, how soon do they return, and what do accelerometers add?**
The run on 1,000 machines can be had only once, so its whole sequence was then repeated on newer code.

Forty machines cannot hold the interchange of 2,000, nor give a machine its hundred partners, nor show the slowest of a thousand.
So: **at 40,000 and 100,000 devices, does any promise break, do a machine's cost and rates stay those of the small run, and what do the faults cost?** Only 1,000 machines answer that.

## Method

All ran in real time on samples with `--audit`, on 40 virtual AMD EPYC machines of two cores with an MTU of 1500. Each column is one seed under one sky. There were three sets of machines (A; B and C; D), whose speeds differ by up to a factor of 2.

```sh
bench/sim/realtime/metro_share.py canopy KEPT --perf perf --out DIR scenarios/city.toml --scale 0.009 --set venue.interchange.devices=600 --seed 6501 --audit --hosts ... --host-index I --start-at T
bench/sim/realtime/machine_tally.py KEPT SMALL --stages stages.json
bench/sim/realtime/metro_figures.py SMALL... --faults 100 125 --failed ... --follow interchange
```

B and C have `--scale 0.003`, an interchange of 350 and seed 6503. The whole interchange would need 55 machines, so it has not run here at 20 a core.

From about 102 s, two machines lost power until 107 s, and one of them came back with an empty disk. One had 100 disk operations a second until 120 s, one was frozen for 10 s, and four were cut off for 15 s. A train of 100 has its signal back in the interchange at 104 s.
Each machine times the cut itself, by a routing rule for the run's port, because a partition took 39 s to reach 1,000 machines.

A first start of B reached the machines 7 s late, so that their used devices were empty. It was stopped unread. In C the hosts took 31% of the time of the machine at 90%, against 16% in B.

## Results

Rates are of eligible seconds with signal from 30 s on.

| | Target | A | B | C | D |
|---|---|---|---|---|---|
| Devices a core | 20 | 20.6 | 10 | 10, with accelerometers and no faults | 20.6 |
| The daemon | | eae28779 | dccd7fda, with [the roll call's mend](../bugs/a-widened-arc-undercounts.md) | As B | 528f5b0f |
| Violations, in fixes | 0 | 0 in 165,606 | 0 in 109,220 | 0 in 105,007 | 0 in 117,043 |
| False claims | 0 | **1** | 0 | 0 | **376** |
| Links over their budget | 0 | 0 | 0 | 0 | 0 |
| Good, and sound, outside 100 to 125 s | | 1.8%, 47% | 11%, 86% | 22%, 79% | 0.5%, 32% |
| The same in the interchange | 90% good | 0.1%, 52% | 4%, 89% | 17%, 82% | 0%, 39% |
| The same among fewer than ten | | 0%, 24% | 0%, 0% | 0%, 0% | 0%, 10% |
| Sound on unharmed machines: outside the faults, and in them | Within 10 points | 45%, 39% | 85%, 80% | | 33%, 37% |
| `missed` after a first fix, on unharmed machines | 0.1% | 24% | 6.5% | 10% | 23% |
| Each train's wait for a good fix at 90% | 5 s | Never | Never | 49 s, 102 s, and five never | Never |
| `canopyd` and the world, ms for each device-second | | 25, 5 | 33, 6 | 35, 6 | 29, 5 |
| Idle | | 26% | 45% | 43% | 17% |
| Sent by a machine: kB and packets a second | | 516, 1,150 | 327, 1,230 | | 412, 1,440 |

After A and D, the same machines ran `metro.toml --scale 0.02 --stagger` for 100 s, at 52 devices a core. Neither run had a good fix or a violation, and 96 and 99.95% of the seconds were `missed`.
They had 249 and 66 false claims, and 82 and 75 links over their budget, by up to 1,533 and 351 kbit/s. The median machine's own network made 20 and 38% of its datagrams late.

## What they show

- **The city loses most of its good fixes before CPU matters.** In virtual time, B's scenario had 25% from 30 to 55 s, with 0.6% in the interchange and none in the passages. With 320 in reach a device has 84 peers, and its ledger says `crowd_too_weak`: we infer that a fifth of the crowd is too many of them.
  Stations that overlap a train or a passage lose to the ride's bound. We first blamed B's hurried answers, which was wrong.
- **The knee is under 10 a core.** There 6% of the answers are missed with 45% of the cores idle. A missed answer had waited 307 ms of its second for a core, and had run for 34.
- **Faults cost the others little.** In B the unharmed machines' sound rate fell from 85% to 65% in the worst second, in which two trains were also searching, and was back at 115 s. The failed machines' devices were back at 123 s, 3 s after the last fault. We changed nothing in recovery.
- **Starved machines make counts false.** D had a fault in its search that stalled cold starts, and was mended later. The false claims of D and of the metro's runs are `crowd` and `hidden`, but for one of `witnesses`. [Starved neighbours sent no beacons](../bugs/starved-neighbours-send-no-beacons.md). The claim of `witnesses` is not traced.
  A's one false claim was [a real fault of the count](../bugs/a-widened-arc-undercounts.md).
- **The records fit.** A machine's summary, tally and log took at most 53 kB with xz. For 1,000 copies of them, `canopy check` takes 15 s and 1.2 GB, and the two tables under 10 s. A machine is ready 13 s after its command with 40 devices, and 24 s with 100.

## Where the time goes in run A

Machines: 40. Devices: 1647, for 180 s.
From 30 s on, 1.6% of the seconds with signal had a good fix, and 27.9% were missed.
The first two tables have the 38 of 40 with a whole profile.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 15% | 73% | 10% | 2% |  |  |  |
| Scans and steering | 13.12 | 0.53 | 8.35 | 10.37 | 3.40 | 0.60 | 5.7 |
| Filters, correlators, time | 4.79 | 3.93 | 3.54 | 4.70 | 4.04 | 1.80 | 2.2 |
| Signatures | 4.50 | 3.84 | 3.14 | 3.93 | 3.87 | 0.16 | 24.2 |
| Geometry | 2.53 | 4.88 | 2.29 | 3.06 | 4.23 | 0.20 | 21.2 |
| Integrity | 0.35 | 0.92 | 0.20 | 0.32 | 0.75 | 0.17 | 4.4 |
| Fusion | 0.42 | 1.12 | 0.21 | 0.55 | 0.91 | 0.12 | 7.6 |
| Link | 1.12 | 1.01 | 1.10 | 1.33 | 1.04 | 0.06 | 17.4 |
| Allocation | 0.99 | 1.13 | 0.66 | 0.91 | 1.06 | 0.00 |  |
| Kernel and log | 6.02 | 2.67 | 2.80 | 3.69 | 3.20 | 0.40 | 8.0 |
| libm, libc, main loop, output | 3.99 | 2.57 | 2.55 | 2.96 | 2.79 | 0.10 | 27.9 |
| **canopyd** | 37.84 | 22.58 | 24.84 | 31.81 | 25.29 | 3.61 | 7.0 |
| Generator and recorder |  |  |  |  | 2.56 | 0.60 | 4.3 |
| Relay |  |  |  |  | 2.60 | 0.35 | 7.4 |
| **together** |  |  |  |  | 30.45 | 4.56 | 6.7 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 41.4 | 52.3 | 59.5 | 61.5 |
| sending | 4.2 | 6.1 | 8.3 | 9.4 |
| disk | 0.1 | 0.2 | 0.3 | 0.4 |
| other kernel | 5.1 | 6.8 | 9.4 | 17.6 |
| other programs | 5.9 | 7.6 | 10 | 12.3 |
| idle, with a disk busy | 0 | 0.1 | 0.2 | 1.5 |
| idle | 2.1 | 23.8 | 30.6 | 37.8 |
| stolen | 0.8 | 2.3 | 5.3 | 9.3 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 1967 | 3 | 19, 54, never | 19, 35, 91 | red-train 25%, green-train 19% | missed 100%, unconfirmed 0% |
| cold start, to a good fix | 1967 | 3 | never, never, never | never, never, never | interchange 45%, hall 14% | wide 60%, missed 39% |
| return, to a fix | 651 | 2 | 6, never, never | 5, 18, never | green-train 53%, red-train 41% | missed 87%, searching 13% |
| return, to a good fix | 651 | 2 | never, never, never | never, never, never | green-train 35%, red-train 35% | wide 58%, missed 34% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 375 | 201 | 248 | 40.19 | 293.52 | 0 | 13% |
| tracking | 166919 | 92 | 247 | 21.13 | 216.25 | 21 | 12% |
| tunnel | 19425 | 166 | 247 | 21.71 | 179.03 | 0 | 15% |
| return | 2116 | 186 | 248 | 37.15 | 232.61 | 0 | 9% |
| all | 188835 | 113 | 247 | 21.41 | 212.75 | 18 | 12% |
| the slowest 1% | 2057 | 248 | 249 | 23.46 | 287.98 | 30 | 15% |
| missed while tracking | 49256 | 249 | 262 | 22.48 | 391.84 | 0 | 6% |

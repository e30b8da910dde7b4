# Where the time goes

## The question for many machines

One machine cannot show what a machine of two cores loses to its network, its kernel and its own queue of answers. So: **at 2a8cfd6a, where does a team of
two-core machines spend its time on the metro's lines, at the knee and at the brief's 20 devices a core, and who is last?** The smallest cluster that answers it is one team of 32.

After the first cures of the bounds, the searches, the correlator and the timetable, the question is: **do real machines now match virtual time, and where is the knee?** The same team and seeds answer it.

That run found that rests in planned turns cost most true fixes, and its machines were slower than the first. So a third asks: **is overload now no worse than at 2a8cfd6a, and what is the CPU of both builds on the same machines?**

After the redesigns of the plan, the answer and the bounds, a fourth asks: **do good fixes now level off under load on real machines, as the simulator's crowded cores say, and which stages are left?**

## Method

`scenarios/lines.toml` ran in real time on samples for 180 s, without `--stagger`, on 32 virtual AMD EPYC machines of two cores, joined by tunnels with an MTU of 1500. Such machines differ in speed by up to a factor of 2.
Each size is one seed under one sky. This is one team, and not the full 1,000 machines: teams of ordinary lines do not talk, so a larger run repeats it.

```sh
bench/sim/realtime/metro_share.py canopy KEPT --perf perf --out DIR scenarios/lines.toml --scale 0.0034 --seed 5801 --hosts ... --host-index I --start-at T
bench/sim/realtime/time_table.py build KEPT...
```

`perf` samples both cores 499 times a second, and each sample goes to the phase that its device was in during that second. The kernel's `schedstat` gives each thread's time on a core and waiting for one.
A cold start and a return from a tunnel each last until the next fix. "Other programs" are mostly the machines' tunnels.

**The limit.** The job runs in real time, so its limit is CPU for each device-second, and the time to an answer.

| Part | How its roofline is counted | ms |
|---|---|---|
| Filters and correlators | A millisecond needs 2,050 vector products for the filters, 320 for each of 17 pilots and 360 for each of 9 GPS satellites, at the 6.1 G a second that a Zen 5 core gives | 1.8 |
| Scans | 3,900 vector operations a transform, for the scans that the metro needs if a train searches in turns | 0.6 |
| Geometry, integrity, fusion | 4 to 5 Mflop each with 57 peers, at 8 flops a cycle | 0.49 |
| Signatures | 1,000 field products each, in eight lanes | 0.16 |
| Link, kernel, log and output | 20 µs a wakeup, and one sync | 0.56 |
| Generator and relay | One pass over the samples, and 3 µs a relayed datagram | 0.95 |
| **All** | That is 219 devices a core | **4.56** |

The rows below the second are estimates.

## What the first table says

| Devices a core | Good fixes from 30 s | Any-age, sound over the whole run | CPU, and times the limit | Idle | A daemon waits for a core, ms a second |
|---|---|---|---|---|---|
| 4.8 | 37.8% | 35.4%, 85.1% | 46.6 ms, 10.2 | 68% | 27 |
| 10, the knee | 21.5% | 17.9%, 81.5% | 43.5 ms, 9.5 | 46% | 63 |
| 21, the brief's | 0.2% | 0.1%, 59.1% | 36.4 ms, 8.0 | 12% | 271 |

No promise broke in these 284,727 fixes.

- **Machines compute or idle, and hardly send or wait for a disk.** So the cure is less work for each device. The signal path is 21 of the daemon's 37 ms, and the 22% of seconds that search take half of its CPU.
- **Good fixes go long before the CPU does.** Two thirds of the cores are idle at 38%. Those seconds are lost to wide bounds, which [the ledger](../testing/ledger-of-lost-seconds.md) charges mostly to the ride.
- **The last answers waited for a core.** The slowest 1% took 1.3 to 1.6 times the usual CPU, and waited 2 to 2.7 times as long. The worst tenth of the machines had only a fifth to a quarter of them, so it is the queue at each second's end, and no slow machine.
- **The last to start are starved of searches.** At the brief's load a cold device gets 43 ms a second, where it takes 136 when it can, and the median wait for a first fix goes from 8 to 24 s.
- **A wrong guess:** that early answers explain why real machines have 38% where virtual time has 60% on that seed. Fixes that came after 180 to 210 ms had 41% with a narrow bound, and they are 61% of all fixes.

## 2a8cfd6a at 4.8 devices a core (scale 0.0034, seed 5801)

Devices: 310, for 180 s.
From 30 s on, 37.8% of the seconds with signal had a good fix, and 1.1% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 5% | 78% | 16% | 1% |  |  |  |
| Scans and steering | 45.32 | 0.54 | 20.47 | 52.59 | 6.38 | 0.60 | 10.6 |
| Filters, correlators, time | 61.78 | 8.23 | 29.89 | 77.28 | 14.91 | 1.80 | 8.3 |
| Signatures | 3.30 | 2.98 | 2.70 | 3.38 | 2.96 | 0.16 | 18.5 |
| Geometry | 1.37 | 2.69 | 2.05 | 3.94 | 2.53 | 0.20 | 12.6 |
| Integrity | 0.31 | 1.90 | 0.30 | 0.37 | 1.55 | 0.17 | 9.1 |
| Fusion | 0.26 | 1.63 | 0.28 | 0.48 | 1.34 | 0.12 | 11.1 |
| Link | 0.69 | 0.75 | 0.74 | 0.80 | 0.75 | 0.06 | 12.5 |
| Allocation | 1.24 | 0.79 | 0.75 | 1.33 | 0.81 | 0.00 |  |
| Kernel and log | 12.49 | 2.26 | 3.45 | 7.36 | 3.01 | 0.40 | 7.5 |
| libm, libc, main loop, output | 8.80 | 2.68 | 4.09 | 7.41 | 3.25 | 0.10 | 32.5 |
| **canopyd** | 135.56 | 24.46 | 64.72 | 154.94 | 37.48 | 3.61 | 10.4 |
| Generator and recorder |  |  |  |  | 6.55 | 0.60 | 10.9 |
| Relay |  |  |  |  | 2.59 | 0.35 | 7.4 |
| **together** |  |  |  |  | 46.62 | 4.56 | 10.2 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 15.9 | 18.6 | 21.7 | 30.9 |
| sending | 1 | 1.5 | 1.7 | 2.3 |
| disk | 0 | 0 | 0 | 0.1 |
| other kernel | 1.1 | 1.7 | 2.7 | 4.5 |
| other programs | 2.5 | 3.6 | 4.6 | 5.7 |
| idle, with a disk busy | 0.1 | 0.2 | 0.3 | 0.5 |
| idle | 40.8 | 67.6 | 73.9 | 75.9 |
| stolen | 0.8 | 3.9 | 14.2 | 29.5 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 359 | 3 | 8, 14, never | 8, 10, 12 | green-deep 25%, red-hall 19% | missed 100%, finding_time 0% |
| cold start, to a good fix | 359 | 3 | 16, 75, never | 16, 19, 28 | red-hall 28%, blue-quiet 25% | wide 90%, missed 10% |
| return, to a fix | 176 | 2 | 3, 4, 25 | 3, 3, 4 | green-train 56%, red-train 22% | finding_time 42%, missed 25% |
| return, to a good fix | 176 | 2 | 10, never, never | 11, 17, never | red-train 56%, green-train 44% | wide 88%, missed 5% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 90 | 187 | 248 | 34.96 | 32.30 | 0 | 19% |
| tracking | 43463 | 186 | 215 | 23.30 | 27.04 | 38 | 13% |
| tunnel | 8880 | 182 | 213 | 64.23 | 27.26 | 1 | 11% |
| return | 323 | 182 | 213 | 143.04 | 42.02 | 0 | 13% |
| all | 52756 | 185 | 215 | 30.94 | 27.18 | 32 | 13% |
| the slowest 1% | 528 | 221 | 248 | 50.33 | 74.26 | 31 | 24% |
| missed while tracking | 100 | 251 | 384 | 35.73 | 172.51 | 0 | 23% |

## 2a8cfd6a at 10 devices a core (scale 0.0067, seed 5802)

Devices: 642, for 180 s.
From 30 s on, 21.5% of the seconds with signal had a good fix, and 2.2% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 8% | 79% | 12% | 1% |  |  |  |
| Scans and steering | 29.71 | 0.52 | 18.45 | 34.90 | 5.31 | 0.60 | 8.8 |
| Filters, correlators, time | 42.87 | 8.10 | 27.87 | 55.38 | 13.66 | 1.80 | 7.6 |
| Signatures | 3.64 | 3.36 | 2.50 | 3.42 | 3.28 | 0.16 | 20.5 |
| Geometry | 2.22 | 3.18 | 2.04 | 3.71 | 2.97 | 0.20 | 14.9 |
| Integrity | 0.55 | 1.98 | 0.29 | 0.53 | 1.65 | 0.17 | 9.7 |
| Fusion | 0.46 | 1.76 | 0.30 | 0.63 | 1.47 | 0.12 | 12.3 |
| Link | 0.71 | 0.77 | 0.73 | 0.93 | 0.76 | 0.06 | 12.7 |
| Allocation | 1.19 | 0.86 | 0.74 | 1.23 | 0.87 | 0.00 |  |
| Kernel and log | 9.05 | 2.17 | 3.52 | 5.11 | 2.92 | 0.40 | 7.3 |
| libm, libc, main loop, output | 6.57 | 2.66 | 3.71 | 5.68 | 3.13 | 0.10 | 31.3 |
| **canopyd** | 96.97 | 25.37 | 60.16 | 111.53 | 36.02 | 3.61 | 10.0 |
| Generator and recorder |  |  |  |  | 5.50 | 0.60 | 9.2 |
| Relay |  |  |  |  | 1.94 | 0.35 | 5.5 |
| **together** |  |  |  |  | 43.46 | 4.56 | 9.5 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 34.3 | 37.2 | 40.8 | 58.5 |
| sending | 1.7 | 2.2 | 2.6 | 3.9 |
| disk | 0.1 | 0.1 | 0.1 | 0.2 |
| other kernel | 2.2 | 3.3 | 4.4 | 6 |
| other programs | 3.5 | 5.2 | 6.3 | 8 |
| idle, with a disk busy | 0.2 | 0.3 | 0.4 | 0.4 |
| idle | 21.9 | 45.8 | 52.1 | 54.8 |
| stolen | 0.6 | 3.6 | 11.5 | 17.4 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 777 | 3 | 11, 23, never | 11, 13, 17 | green-deep 35%, red-hall 28% | missed 100%, absent 0% |
| cold start, to a good fix | 777 | 3 | 49, never, never | 50, 78, 129 | red-train 46%, red-hall 14% | wide 76%, missed 23% |
| return, to a fix | 294 | 2 | 3, 6, never | 3, 4, 5 | red-train 73%, green-train 27% | missed 52%, finding_time 24% |
| return, to a good fix | 294 | 2 | 20, never, never | 24, never, never | red-train 80%, green-train 17% | wide 79%, missed 12% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 226 | 137 | 246 | 37.03 | 122.56 | 0 | 15% |
| tracking | 91150 | 154 | 217 | 24.33 | 60.76 | 44 | 13% |
| tunnel | 13641 | 159 | 213 | 59.39 | 71.04 | 1 | 11% |
| return | 658 | 170 | 218 | 118.55 | 111.40 | 0 | 11% |
| all | 105675 | 155 | 216 | 29.47 | 62.53 | 38 | 13% |
| the slowest 1% | 1057 | 223 | 247 | 43.07 | 145.66 | 40 | 20% |
| missed while tracking | 247 | 250 | 282 | 32.20 | 390.70 | 0 | 18% |

## 2a8cfd6a at 21 devices a core (scale 0.0134, seed 5803)

Devices: 1344, for 180 s.
From 30 s on, 0.2% of the seconds with signal had a good fix, and 16.0% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 21% | 63% | 13% | 2% |  |  |  |
| Scans and steering | 10.31 | 0.40 | 9.61 | 13.21 | 4.03 | 0.60 | 6.7 |
| Filters, correlators, time | 15.50 | 6.48 | 15.10 | 21.74 | 9.91 | 1.80 | 5.5 |
| Signatures | 3.42 | 3.42 | 2.54 | 3.73 | 3.31 | 0.16 | 20.7 |
| Geometry | 3.23 | 3.37 | 2.12 | 2.86 | 3.16 | 0.20 | 15.8 |
| Integrity | 0.79 | 1.93 | 0.24 | 0.44 | 1.43 | 0.17 | 8.4 |
| Fusion | 0.61 | 1.71 | 0.24 | 0.52 | 1.25 | 0.12 | 10.5 |
| Link | 0.65 | 0.75 | 0.69 | 0.86 | 0.72 | 0.06 | 12.0 |
| Allocation | 1.03 | 0.94 | 0.69 | 0.96 | 0.93 | 0.00 |  |
| Kernel and log | 4.43 | 2.15 | 2.81 | 3.48 | 2.75 | 0.40 | 6.9 |
| libm, libc, main loop, output | 3.48 | 2.56 | 2.61 | 3.25 | 2.77 | 0.10 | 27.7 |
| **canopyd** | 43.45 | 23.71 | 36.65 | 51.05 | 30.27 | 3.61 | 8.4 |
| Generator and recorder |  |  |  |  | 4.40 | 0.60 | 7.3 |
| Relay |  |  |  |  | 1.68 | 0.35 | 4.8 |
| **together** |  |  |  |  | 36.35 | 4.56 | 8.0 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 63.2 | 67.5 | 70.2 | 73.6 |
| sending | 3.4 | 4.2 | 4.6 | 6.1 |
| disk | 0.1 | 0.2 | 0.2 | 0.3 |
| other kernel | 5 | 6.2 | 7.5 | 8.7 |
| other programs | 5 | 6.6 | 8.2 | 9.7 |
| idle, with a disk busy | 0 | 0.1 | 0.1 | 0.2 |
| idle | 0.6 | 12.1 | 17.8 | 20.3 |
| stolen | 1.2 | 2.8 | 5.3 | 8.8 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 1612 | 3 | 24, never, never | 24, 46, never | red-train 28%, green-train 26% | missed 100%, absent 0% |
| cold start, to a good fix | 1612 | 3 | never, never, never | never, never, never | red-hall 27%, red-train 12% | wide 71%, missed 28% |
| return, to a fix | 673 | 2 | 5, 33, never | 5, 10, never | red-train 56%, green-train 37% | missed 98%, searching 1% |
| return, to a good fix | 673 | 2 | never, never, never | never, never, never | red-train 49%, green-train 46% | wide 68%, missed 24% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 432 | 101 | 246 | 32.30 | 428.53 | 0 | 9% |
| tracking | 149324 | 105 | 230 | 22.60 | 276.54 | 40 | 11% |
| tunnel | 24254 | 75 | 229 | 33.84 | 231.56 | 1 | 10% |
| return | 1970 | 121 | 236 | 68.15 | 332.45 | 0 | 11% |
| all | 175980 | 101 | 230 | 24.68 | 271.34 | 34 | 11% |
| the slowest 1% | 1760 | 238 | 249 | 32.50 | 533.12 | 38 | 23% |
| missed while tracking | 3279 | 250 | 268 | 27.28 | 661.40 | 0 | 32% |

## After the first cures

| Build | Devices a core | Good from 30 s | Sound, whole run | Missed | CPU, and times the limit | Idle |
|---|---|---|---|---|---|---|
| 9d1b15ac, on machines about 1.3 times slower | 4.8 | 73.2% | 88.7% | 1.7% | 45.7 ms | 70% |
| | 10 | 56.7% | 77.8% | 10.6% | 44.0 ms | 46% |
| | 21 | 2.2% | **18.4%** | **71.4%** | 36.6 ms | 10% |
| 2a8cfd6a, on the third set of machines | 4.8 | 37.4% | 85.2% | 0.9% | 53.8 ms, 11.8 | 66% |
| 8092210d, on those machines | 4.8 | 74.0% | 89.5% | 1.1% | 34.6 ms, 7.6 | 77% |
| | 10 | 56.9% | 84.7% | 3.2% | 35.8 ms, 7.8 | 56% |
| | 10, with accelerometers and `--audit` | 64.9% | 83.5% | 4.9% | 38.2 ms | 50% |
| | 21 | 0.0% | 61.2% | 14.1% | 32.0 ms, 7.0 | 21% |

No promise broke. At 21 a core the probe of one machine failed when a daemon ended under it, so that machine's share is unchecked. The probe is mended.

- **Rests in planned turns failed on real machines,** which one hall on loopback had not shown. A resting device still took 20 ms a second, so the rests freed little and cost most true fixes. They were taken out before 8092210d.
- **At 4.8 a core, real machines are within 3 points of virtual time:** 74.0% against 76.2% on that seed, where 2a8cfd6a lost 22.
- **CPU is 0.64 of 2a8cfd6a's on the same machines.** A tunnel takes 0.24, and the signal path 0.42. A tracking daemon still takes 0.89, and it is 79% of the seconds.
- **What stands in the way** is the rest of the daemon, which is 16.6 of its 26.9 ms and has hardly moved. All of a machine's answers fall in the same 150 ms, so from 10 a core on devices answer early with half of the CPU idle, and the ride's term takes their bounds.
  At 21 a core it takes 64 points. So the answer itself must get cheap, before any other saving counts.
- **Machines of one kind differ from one loan to the next,** so compare CPU only within one.

On one idle machine of 32 AMD EPYC cores, the two builds took turns at 120 s of the same scale on seed 7301, which is 10 devices a core. Every answer was checked, and no promise broke.

| Three runs each | Good from 30 s, % | Sound, % | `canopyd`, ms | World, ms | Together, ms |
|---|---|---|---|---|---|
| 2a8cfd6a | 28.9, 30.8, 30.9 | 91.2, 91.8, 91.7 | 54.0, 52.5, 51.9 | 9.6, 9.1, 8.9 | 63.6, 61.6, 60.8 |
| 12137f03 | 73.0, 73.2, 73.4 | 94.1, 94.2, 94.2 | 34.8, 35.2, 35.9 | 4.4, 4.6, 4.7 | 39.2, 39.8, 40.6 |

The medians' ratio is 0.65, against the aim of a third.

## After the redesigns

The fourth set of machines had AVX2 and no AVX-512, and 2a8cfd6a took 1.36 times its CPU of the third set. So only these rows compare with one another.

| Build | Devices a core | Good from 30 s | Sound, whole run | Missed | CPU, and times the limit | Idle |
|---|---|---|---|---|---|---|
| 2a8cfd6a | 4.8 | 33.0% | 82.0% | 1.9% | 73.2 ms, 16.0 | 57% |
| 7401fad2 | 4.8 | 77.3% | 89.7% | 1.0% | 42.5 ms, 9.3 | 72% |
| | 10 | 60.7% | 84.4% | 2.8% | 42.0 ms, 9.2 | 46% |
| | 21 | 3.5% | 31.0% | 33.7% | 35.0 ms, 7.7 | 10% |
| 8a684e8c, before the redesigns | 21 | 0.0% | 32.0% | 33.4% | 38.3 ms, 8.4 | 4% |

No promise broke.

- **Good fixes do not yet level off.** They fall by 17 points from 4.8 to 10 a core, with half of the CPU idle, though the typical answer comes only 16 ms earlier. At 21 these machines are simply full, under either build.
- **CPU is 0.58 of 2a8cfd6a's.** The signal path is 0.45, a tunnel 0.25, the generator 0.46, integrity and fusion 0.62, and the relay 1.04. A tracking daemon takes 0.84.
- **What stands in the way,** in ms and times the roofline: correlators 12.4 (7), scans 5.5 (9), the generator 5.1 (8), signatures 3.9 (24) and the geometry 3.8 (19). The last two have not fallen at all.
- **A wrong guess:** that the new plan had stopped shedding searches, since tunnels at 21 a core scan for 13 ms. The build before it misses as many answers on the same machines.

On one machine of 32 cores, the two builds again took turns at 10 devices a core. Its host was busy, and the runs waited for it as the last column says. No promise broke.

| Three runs each | Good from 30 s, % | Sound, % | `canopyd`, ms | World, ms | Together, ms | Waited, s |
|---|---|---|---|---|---|---|
| 2a8cfd6a | 30.7, 7.2, 19.0 | 91.9, 83.3, 87.3 | 51.9, 57.2, 58.8 | 9.2, 11.3, 11.4 | 61.1, 68.5, 70.2 | 2, 566, 249 |
| 39eb99a3 | 68.8, 73.3, 73.9 | 92.6, 94.0, 94.0 | 34.6, 35.8, 36.0 | 4.5, 4.7, 4.7 | 39.1, 40.5, 40.7 | 302, 134, 86 |

The medians' ratio is 0.59, and the worst run against the best is 0.67. **So this benchmark shows no gain from the redesigns** over the first cures' 73.2% and 0.65, whose host was quiet.

## After the queue of answers

The queue was measured on one large machine, whose kernel and tunnels are not those of the target. **Does it hold the lines' good fixes at 21 devices a core on machines of two cores, and what is the CPU now?** The same team of 32 answers that, before 1,000 are borrowed.

These machines had AVX-512, and all five runs shared them. Their hosts took 3 to 6% of the median machine's time, and up to half of the worst one's. Each row is one run, and no promise broke.

| Build | Devices a core | Good from 30 s | Sound from 30 s | Missed | CPU, and times the limit | Idle |
|---|---|---|---|---|---|---|
| 2a8cfd6a | 4.8 | 31.0% | 90.3% | 2.0% | 47.7 ms, 10.5 | 64% |
| 96add249 | 4.8 | 79.2% | 95.6% | 1.1% | 28.4 ms, 6.2 | 74% |
| | 10 | 72.6% | 93.4% | 3.2% | 27.5 ms, 6.0 | 60% |
| | 21 | 48.6% | 81.8% | 13.4% | 25.4 ms, 5.6 | 31% |
| eae28779, before the queue | 21 | 38.7% | 84.7% | 6.8% | 25.4 ms, 5.6 | 33% |

- **Most of the rise from 3.5% at 21 a core is the faster machines.** The changes themselves add 10 points of good fixes there. They cost 3 points of sound fixes and double the missed answers, since a device beyond the core's capacity now rests and says so.
- **CPU is 0.59 of 2a8cfd6a's, as it was.** At 21 a core the cheaper searches, signatures and relay gave nothing in total. We infer that the larger pools spent it.
- **What stands in the way** is no longer the total. A third of the CPU is idle, while a missed answer waited 326 ms for its core. All of a machine's answers fall in one fifth of the second.
- **A wrong guess:** the first look at 48.6% took it for a gain of 45 points. Only the older build on the same machines showed otherwise.

On one quiet machine of 32 cores, the two builds then took turns at 10 devices a core (scale 0.0034, seed 7301, 120 s). These rates include the cold start. No promise broke.

| Three runs each | Any-age rate, % | Sound, % | Devices a core, by CPU | The host's CPU, s |
|---|---|---|---|---|
| 2a8cfd6a | 19.4, 21.8, 21.8 | 75.7, 77.5, 78.2 | 15.0, 15.9, 16.1 | 2,484, 2,357, 2,330 |
| 75618252 | 72.3, 72.5, 72.1 | 88.0, 88.1, 88.1 | 29.3, 30.7, 30.8 | 1,328, 1,267, 1,272 |

The medians' ratio of CPU is 0.54, and the worst run against the best is 0.57.

## 8092210d at 4.8 devices a core

Devices: 310, for 180 s.
From 30 s on, 74.0% of the seconds with signal had a good fix, and 1.1% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 4% | 79% | 16% | 1% |  |  |  |
| Scans and steering | 37.85 | 0.67 | 3.53 | 34.72 | 2.96 | 0.60 | 4.9 |
| Filters, correlators, time | 14.42 | 7.89 | 2.74 | 12.91 | 7.38 | 1.80 | 4.1 |
| Signatures | 3.44 | 3.32 | 3.02 | 3.48 | 3.28 | 0.16 | 20.5 |
| Geometry | 1.57 | 3.49 | 3.21 | 2.86 | 3.36 | 0.20 | 16.8 |
| Integrity | 0.24 | 1.78 | 0.29 | 0.22 | 1.47 | 0.17 | 8.6 |
| Fusion | 0.23 | 1.55 | 0.26 | 0.24 | 1.28 | 0.12 | 10.6 |
| Link | 0.78 | 0.85 | 0.85 | 0.89 | 0.84 | 0.06 | 14.1 |
| Allocation | 1.31 | 0.87 | 0.46 | 1.08 | 0.83 | 0.00 |  |
| Kernel and log | 10.75 | 2.28 | 1.79 | 3.93 | 2.57 | 0.40 | 6.4 |
| libm, libc, main loop, output | 8.44 | 2.86 | 2.07 | 4.39 | 2.98 | 0.10 | 29.8 |
| **canopyd** | 79.02 | 25.56 | 18.23 | 64.72 | 26.94 | 3.61 | 7.5 |
| Generator and recorder |  |  |  |  | 5.03 | 0.60 | 8.4 |
| Relay |  |  |  |  | 2.60 | 0.35 | 7.4 |
| **together** |  |  |  |  | 34.57 | 4.56 | 7.6 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 11.9 | 13.7 | 17.1 | 19.6 |
| sending | 0.8 | 1.5 | 1.9 | 2.1 |
| disk | 0 | 0 | 0.1 | 0.1 |
| other kernel | 1 | 1.6 | 2.2 | 3.5 |
| other programs | 2.3 | 3.3 | 4.1 | 4.7 |
| idle, with a disk busy | 0.1 | 0.1 | 0.2 | 0.2 |
| idle | 61 | 76.8 | 81.1 | 83.2 |
| stolen | 0.1 | 1.3 | 6.9 | 15.5 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 359 | 3 | 7, 11, 63 | 7, 8, 10 | green-deep 39%, green-train 19% | missed 100%, finding_time 0% |
| cold start, to a good fix | 359 | 3 | 9, 28, never | 10, 11, 12 | green-deep 47%, blue-quiet 25% | wide 83%, missed 17% |
| return, to a fix | 176 | 2 | 3, 4, 9 | 3, 3, 4 | red-train 50%, blue-train 33% | finding_time 53%, searching 29% |
| return, to a good fix | 176 | 2 | 6, never, never | 6, 8, 9 | red-train 94%, green-train 6% | wide 83%, searching 8% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 90 | 200 | 247 | 36.69 | 29.98 | 0 | 9% |
| tracking | 43917 | 192 | 225 | 24.72 | 39.38 | 38 | 12% |
| tunnel | 8909 | 187 | 218 | 17.70 | 26.98 | 1 | 13% |
| return | 366 | 193 | 229 | 78.58 | 36.92 | 0 | 12% |
| all | 53282 | 191 | 224 | 23.94 | 37.27 | 31 | 12% |
| the slowest 1% | 533 | 229 | 247 | 36.81 | 86.38 | 37 | 24% |
| missed while tracking | 113 | 250 | 272 | 41.16 | 297.64 | 0 | 54% |

## 8092210d at 21 devices a core, on 31 of the 32 machines

Devices: 1302, for 180 s.
From 30 s on, 0.0% of the seconds with signal had a good fix, and 14.1% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 14% | 71% | 14% | 2% |  |  |  |
| Scans and steering | 13.67 | 0.53 | 5.24 | 15.96 | 3.21 | 0.60 | 5.4 |
| Filters, correlators, time | 6.07 | 6.12 | 2.66 | 7.30 | 5.67 | 1.80 | 3.1 |
| Signatures | 3.93 | 3.65 | 2.93 | 4.35 | 3.60 | 0.16 | 22.5 |
| Geometry | 2.90 | 4.32 | 2.60 | 3.76 | 3.89 | 0.20 | 19.4 |
| Integrity | 0.61 | 2.00 | 0.22 | 0.43 | 1.55 | 0.17 | 9.1 |
| Fusion | 0.53 | 1.61 | 0.21 | 0.59 | 1.25 | 0.12 | 10.5 |
| Link | 0.72 | 0.84 | 0.77 | 0.96 | 0.82 | 0.06 | 13.6 |
| Allocation | 1.15 | 1.07 | 0.56 | 1.10 | 1.02 | 0.00 |  |
| Kernel and log | 5.83 | 2.56 | 2.16 | 4.13 | 2.98 | 0.40 | 7.5 |
| libm, libc, main loop, output | 3.96 | 2.78 | 2.02 | 3.14 | 2.84 | 0.10 | 28.4 |
| **canopyd** | 39.38 | 25.49 | 19.38 | 41.72 | 26.83 | 3.61 | 7.4 |
| Generator and recorder |  |  |  |  | 3.32 | 0.60 | 5.5 |
| Relay |  |  |  |  | 1.87 | 0.35 | 5.3 |
| **together** |  |  |  |  | 32.02 | 4.56 | 7.0 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 41.5 | 57.8 | 63.7 | 66.5 |
| sending | 2.9 | 4.5 | 6 | 6.3 |
| disk | 0.1 | 0.2 | 0.3 | 0.3 |
| other kernel | 4.1 | 6.6 | 8.2 | 12.4 |
| other programs | 4.1 | 7.4 | 9.5 | 11.2 |
| idle, with a disk busy | 0 | 0.1 | 0.2 | 0.3 |
| idle | 2.5 | 20.7 | 27.4 | 34 |
| stolen | 0.5 | 1.9 | 7.6 | 27.9 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 1563 | 3 | 17, 59, never | 16, 30, 71 | red-hall 24%, red-train 24% | missed 100%, absent 0% |
| cold start, to a good fix | 1563 | 3 | never, never, never | never, never, never | red-hall 29%, red-train 12% | wide 79%, missed 21% |
| return, to a fix | 654 | 2 | 4, 13, never | 4, 9, 13 | red-train 64%, green-train 33% | missed 84%, searching 13% |
| return, to a good fix | 654 | 2 | never, never, never | never, never, never | red-train 53%, green-train 39% | wide 78%, missed 13% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 319 | 144 | 248 | 38.17 | 414.91 | 0 | 16% |
| tracking | 150992 | 130 | 244 | 24.28 | 273.49 | 38 | 14% |
| tunnel | 27667 | 136 | 237 | 16.64 | 176.17 | 0 | 14% |
| return | 1614 | 164 | 247 | 54.72 | 321.05 | 0 | 11% |
| all | 180592 | 131 | 244 | 23.41 | 259.25 | 32 | 14% |
| the slowest 1% | 1806 | 246 | 249 | 27.47 | 373.78 | 37 | 20% |
| missed while tracking | 15833 | 250 | 260 | 26.83 | 532.37 | 0 | 9% |

## 7401fad2 at 4.8 devices a core

Machines: 32. Devices: 310, for 180 s.
From 30 s on, 77.3% of the seconds with signal had a good fix, and 1.0% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 4% | 79% | 16% | 1% |  |  |  |
| Scans and steering | 67.91 | 1.08 | 7.35 | 59.69 | 5.49 | 0.60 | 9.2 |
| Filters, correlators, time | 25.11 | 13.16 | 4.72 | 19.40 | 12.38 | 1.80 | 6.9 |
| Signatures | 4.26 | 3.91 | 3.49 | 4.02 | 3.86 | 0.16 | 24.1 |
| Geometry | 2.00 | 3.87 | 3.74 | 4.56 | 3.77 | 0.20 | 18.8 |
| Integrity | 0.24 | 1.46 | 0.25 | 0.23 | 1.20 | 0.17 | 7.1 |
| Fusion | 0.21 | 1.39 | 0.23 | 0.27 | 1.15 | 0.12 | 9.5 |
| Link | 0.74 | 0.88 | 0.85 | 0.93 | 0.87 | 0.06 | 14.5 |
| Allocation | 1.41 | 0.69 | 0.41 | 0.98 | 0.68 | 0.00 |  |
| Kernel and log | 8.50 | 2.58 | 2.01 | 4.45 | 2.77 | 0.40 | 6.9 |
| libm, libc, main loop, output | 9.05 | 2.39 | 2.00 | 4.55 | 2.64 | 0.10 | 26.4 |
| **canopyd** | 119.42 | 31.40 | 25.04 | 99.08 | 34.81 | 3.61 | 9.6 |
| Generator and recorder |  |  |  |  | 5.05 | 0.60 | 8.4 |
| Relay |  |  |  |  | 2.66 | 0.35 | 7.6 |
| **together** |  |  |  |  | 42.52 | 4.56 | 9.3 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 16.3 | 18.3 | 19.8 | 25.5 |
| sending | 1.3 | 1.5 | 1.8 | 2.9 |
| disk | 0 | 0 | 0 | 0.1 |
| other kernel | 1.2 | 1.5 | 2.5 | 3.4 |
| other programs | 3.2 | 4 | 4.7 | 6.6 |
| idle, with a disk busy | 0.1 | 0.1 | 0.1 | 0.2 |
| idle | 57.1 | 72.1 | 75.5 | 76.1 |
| stolen | 0.3 | 1.2 | 8.3 | 13.3 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 359 | 3 | 7, 11, never | 7, 9, 11 | green-deep 25%, blue-busy 22% | missed 99%, bound_too_wide 1% |
| cold start, to a good fix | 359 | 3 | 10, 21, never | 10, 12, 14 | green-deep 42%, blue-quiet 25% | wide 79%, missed 21% |
| return, to a fix | 176 | 2 | 3, 4, 26 | 3, 4, 5 | green-train 39%, red-train 39% | finding_time 35%, missed 26% |
| return, to a good fix | 176 | 2 | 6, never, never | 6, 7, 9 | red-train 100% | wide 87%, finding_time 6% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 89 | 188 | 247 | 63.21 | 63.88 | 0 | 9% |
| tracking | 43817 | 180 | 226 | 30.20 | 47.68 | 37 | 12% |
| tunnel | 8889 | 171 | 229 | 24.36 | 29.81 | 1 | 14% |
| return | 361 | 178 | 238 | 127.37 | 48.20 | 0 | 14% |
| all | 53156 | 178 | 227 | 29.94 | 44.72 | 30 | 13% |
| the slowest 1% | 532 | 234 | 248 | 49.23 | 102.29 | 35 | 35% |
| missed while tracking | 84 | 250 | 309 | 45.05 | 153.42 | 0 | 50% |

## 7401fad2 at 10 devices a core

Machines: 32. Devices: 642, for 180 s.
From 30 s on, 60.7% of the seconds with signal had a good fix, and 2.8% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 7% | 80% | 12% | 1% |  |  |  |
| Scans and steering | 48.93 | 0.97 | 9.39 | 55.73 | 5.69 | 0.60 | 9.5 |
| Filters, correlators, time | 17.90 | 11.50 | 5.54 | 19.83 | 11.28 | 1.80 | 6.3 |
| Signatures | 4.50 | 4.31 | 3.37 | 4.62 | 4.21 | 0.16 | 26.3 |
| Geometry | 2.72 | 4.39 | 3.79 | 5.85 | 4.21 | 0.20 | 21.1 |
| Integrity | 0.33 | 1.44 | 0.23 | 0.32 | 1.21 | 0.17 | 7.1 |
| Fusion | 0.31 | 1.43 | 0.23 | 0.41 | 1.20 | 0.12 | 10.0 |
| Link | 0.75 | 0.95 | 0.91 | 1.08 | 0.93 | 0.06 | 15.5 |
| Allocation | 1.28 | 0.76 | 0.49 | 1.12 | 0.77 | 0.00 |  |
| Kernel and log | 7.60 | 2.97 | 2.58 | 6.77 | 3.27 | 0.40 | 8.2 |
| libm, libc, main loop, output | 6.89 | 2.46 | 2.17 | 4.24 | 2.74 | 0.10 | 27.4 |
| **canopyd** | 91.22 | 31.17 | 28.70 | 99.98 | 35.52 | 3.61 | 9.8 |
| Generator and recorder |  |  |  |  | 4.17 | 0.60 | 6.9 |
| Relay |  |  |  |  | 2.31 | 0.35 | 6.6 |
| **together** |  |  |  |  | 42.00 | 4.56 | 9.2 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 32.4 | 36.9 | 39.7 | 50.5 |
| sending | 2.5 | 2.8 | 3.3 | 5.3 |
| disk | 0 | 0.1 | 0.1 | 0.2 |
| other kernel | 2.9 | 3.4 | 5.1 | 7.7 |
| other programs | 5.3 | 6.7 | 8.1 | 10.9 |
| idle, with a disk busy | 0.1 | 0.2 | 0.2 | 0.3 |
| idle | 19.8 | 46.2 | 51.2 | 53 |
| stolen | 0.3 | 2.1 | 6.5 | 28.8 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 777 | 3 | 10, 18, never | 9, 13, 16 | red-hall 33%, green-deep 29% | missed 100%, absent 0% |
| cold start, to a good fix | 777 | 3 | 16, 43, never | 16, 20, 22 | red-hall 35%, red-quiet 23% | wide 77%, missed 22% |
| return, to a fix | 294 | 2 | 3, 5, never | 3, 4, 6 | red-train 60%, green-train 33% | searching 42%, missed 28% |
| return, to a good fix | 294 | 2 | 9, never, never | 9, 16, never | red-train 83%, green-train 13% | wide 75%, searching 11% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 164 | 183 | 248 | 62.11 | 214.37 | 0 | 9% |
| tracking | 91299 | 162 | 240 | 29.61 | 94.05 | 35 | 11% |
| tunnel | 13651 | 168 | 243 | 27.69 | 68.35 | 1 | 12% |
| return | 673 | 192 | 246 | 115.23 | 160.04 | 0 | 17% |
| all | 105787 | 164 | 241 | 29.96 | 91.34 | 30 | 11% |
| the slowest 1% | 1058 | 244 | 249 | 45.60 | 196.50 | 34 | 23% |
| missed while tracking | 1558 | 250 | 271 | 37.49 | 340.77 | 0 | 55% |

## 7401fad2 at 21 devices a core

Machines: 32. Devices: 1344, for 180 s.
From 30 s on, 3.5% of the seconds with signal had a good fix, and 33.7% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 23% | 60% | 13% | 3% |  |  |  |
| Scans and steering | 14.60 | 0.90 | 13.46 | 17.03 | 6.30 | 0.60 | 10.5 |
| Filters, correlators, time | 6.48 | 7.81 | 5.83 | 7.48 | 7.22 | 1.80 | 4.0 |
| Signatures | 3.83 | 3.69 | 3.25 | 4.23 | 3.68 | 0.16 | 23.0 |
| Geometry | 2.49 | 4.21 | 2.17 | 2.92 | 3.49 | 0.20 | 17.5 |
| Integrity | 0.35 | 1.08 | 0.15 | 0.26 | 0.76 | 0.17 | 4.5 |
| Fusion | 0.33 | 1.07 | 0.14 | 0.37 | 0.75 | 0.12 | 6.3 |
| Link | 0.71 | 0.86 | 0.85 | 1.01 | 0.83 | 0.06 | 13.8 |
| Allocation | 0.78 | 0.76 | 0.54 | 0.70 | 0.73 | 0.00 |  |
| Kernel and log | 5.46 | 2.76 | 3.08 | 3.85 | 3.47 | 0.40 | 8.7 |
| libm, libc, main loop, output | 3.16 | 2.15 | 2.24 | 2.67 | 2.41 | 0.10 | 24.1 |
| **canopyd** | 38.20 | 25.30 | 31.71 | 40.51 | 29.66 | 3.61 | 8.2 |
| Generator and recorder |  |  |  |  | 3.26 | 0.60 | 5.4 |
| Relay |  |  |  |  | 2.03 | 0.35 | 5.8 |
| **together** |  |  |  |  | 34.95 | 4.56 | 7.7 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 48.7 | 62.8 | 64.6 | 65.6 |
| sending | 4.1 | 4.9 | 5.9 | 7.2 |
| disk | 0.1 | 0.1 | 0.2 | 0.2 |
| other kernel | 6.4 | 8.1 | 9.8 | 10.7 |
| other programs | 7.4 | 8.8 | 10.3 | 12.3 |
| idle, with a disk busy | 0 | 0 | 0.1 | 0.1 |
| idle | 0.9 | 10.5 | 14.9 | 19.8 |
| stolen | 2 | 4 | 7.9 | 23.8 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 1612 | 3 | 30, never, never | 29, 58, never | red-train 37%, green-train 26% | missed 100%, absent 0% |
| cold start, to a good fix | 1612 | 3 | never, never, never | never, never, never | red-hall 31%, red-train 20% | missed 62%, wide 37% |
| return, to a fix | 673 | 2 | 10, never, never | 9, 21, never | green-train 56%, red-train 40% | missed 89%, searching 11% |
| return, to a good fix | 673 | 2 | never, never, never | never, never, never | red-train 53%, green-train 41% | wide 51%, missed 40% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 289 | 169 | 248 | 41.50 | 397.60 | 0 | 13% |
| tracking | 114603 | 94 | 246 | 23.79 | 280.21 | 15 | 14% |
| tunnel | 18987 | 165 | 246 | 25.67 | 223.91 | 0 | 15% |
| return | 1912 | 187 | 248 | 48.75 | 280.89 | 0 | 16% |
| all | 135791 | 118 | 246 | 24.44 | 272.60 | 13 | 14% |
| the slowest 1% | 1358 | 248 | 249 | 26.57 | 379.54 | 21 | 20% |
| missed while tracking | 30594 | 249 | 263 | 24.86 | 499.86 | 0 | 11% |

## 96add249 at 4.8 devices a core

Machines: 32. Devices: 310, for 180 s.
From 30 s on, 79.2% of the seconds with signal had a good fix, and 1.1% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 4% | 79% | 16% | 1% |  |  |  |
| Scans and steering | 33.76 | 0.59 | 3.36 | 23.93 | 2.60 | 0.60 | 4.3 |
| Filters, correlators, time | 9.68 | 5.76 | 1.91 | 7.37 | 5.32 | 1.80 | 3.0 |
| Signatures | 3.05 | 1.88 | 2.07 | 2.64 | 1.97 | 0.16 | 12.3 |
| Geometry | 1.71 | 2.91 | 2.66 | 2.67 | 2.81 | 0.20 | 14.1 |
| Integrity | 0.20 | 1.00 | 0.19 | 0.15 | 0.83 | 0.17 | 4.9 |
| Fusion | 0.21 | 1.08 | 0.19 | 0.20 | 0.89 | 0.12 | 7.4 |
| Link | 0.84 | 0.88 | 0.87 | 0.92 | 0.88 | 0.06 | 14.7 |
| Allocation | 1.30 | 0.72 | 0.46 | 0.82 | 0.70 | 0.00 |  |
| Kernel and log | 10.07 | 3.39 | 2.85 | 5.24 | 3.60 | 0.40 | 9.0 |
| libm, libc, main loop, output | 7.16 | 2.33 | 1.93 | 3.24 | 2.47 | 0.10 | 24.7 |
| **canopyd** | 67.99 | 20.54 | 16.51 | 47.17 | 22.08 | 3.61 | 6.1 |
| Generator and recorder |  |  |  |  | 3.73 | 0.60 | 6.2 |
| Relay |  |  |  |  | 2.55 | 0.35 | 7.3 |
| **together** |  |  |  |  | 28.36 | 4.56 | 6.2 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 8.9 | 10.5 | 11.6 | 12.8 |
| sending | 1.1 | 1.5 | 1.8 | 2 |
| disk | 0 | 0 | 0 | 0.1 |
| other kernel | 1 | 1.6 | 3.3 | 5.5 |
| other programs | 3.2 | 4.8 | 6.3 | 7.6 |
| idle, with a disk busy | 0.1 | 0.1 | 0.3 | 0.5 |
| idle | 25.6 | 73.7 | 81.8 | 83.1 |
| stolen | 0.8 | 6.1 | 24.8 | 51 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 359 | 3 | 7, 11, never | 7, 7, 9 | green-deep 24%, red-hall 21% | missed 99%, finding_time 1% |
| cold start, to a good fix | 359 | 3 | 10, 20, never | 9, 11, 13 | green-deep 47%, blue-quiet 25% | wide 78%, missed 21% |
| return, to a fix | 176 | 2 | 3, 4, 25 | 3, 3, 4 | red-train 55%, green-train 26% | finding_time 37%, searching 32% |
| return, to a good fix | 176 | 2 | 5, 10, never | 5, 6, 9 | red-train 83%, green-train 11% | wide 72%, missed 10% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 97 | 192 | 249 | 35.72 | 36.13 | 0 | 9% |
| tracking | 43829 | 173 | 223 | 19.40 | 28.56 | 37 | 13% |
| tunnel | 8871 | 180 | 217 | 15.71 | 20.96 | 1 | 10% |
| return | 321 | 182 | 233 | 59.69 | 33.08 | 0 | 10% |
| all | 53118 | 174 | 222 | 19.06 | 27.33 | 31 | 12% |
| the slowest 1% | 554 | 230 | 248 | 34.14 | 113.94 | 34 | 44% |
| missed while tracking | 244 | 250 | 295 | 33.94 | 170.44 | 0 | 59% |

## 96add249 at 21 devices a core

Machines: 32. Devices: 1344, for 180 s.
From 30 s on, 48.6% of the seconds with signal had a good fix, and 13.4% were missed.

CPU, in ms for each device-second:

| Stage | cold start | tracking | tunnel | return | all | roofline | times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share of seconds | 9% | 77% | 13% | 1% |  |  |  |
| Scans and steering | 15.88 | 0.55 | 4.29 | 22.63 | 2.57 | 0.60 | 4.3 |
| Filters, correlators, time | 5.57 | 4.39 | 2.05 | 7.98 | 4.21 | 1.80 | 2.3 |
| Signatures | 2.93 | 2.51 | 2.24 | 3.21 | 2.51 | 0.16 | 15.7 |
| Geometry | 1.86 | 3.65 | 2.78 | 4.08 | 3.38 | 0.20 | 16.9 |
| Integrity | 0.28 | 0.99 | 0.19 | 0.40 | 0.82 | 0.17 | 4.8 |
| Fusion | 0.27 | 1.13 | 0.19 | 0.46 | 0.92 | 0.12 | 7.7 |
| Link | 0.69 | 0.81 | 0.84 | 1.02 | 0.80 | 0.06 | 13.4 |
| Allocation | 0.93 | 0.73 | 0.50 | 1.03 | 0.72 | 0.00 |  |
| Kernel and log | 7.80 | 2.54 | 2.55 | 5.47 | 3.02 | 0.40 | 7.6 |
| libm, libc, main loop, output | 4.31 | 2.11 | 1.95 | 3.20 | 2.29 | 0.10 | 22.9 |
| **canopyd** | 40.53 | 19.40 | 17.57 | 49.49 | 21.25 | 3.61 | 5.9 |
| Generator and recorder |  |  |  |  | 2.39 | 0.60 | 4.0 |
| Relay |  |  |  |  | 1.72 | 0.35 | 4.9 |
| **together** |  |  |  |  | 25.36 | 4.56 | 5.6 |

The machines' cores, in percent of the run:

|  | least | median | 90% | most |
| --- | --- | --- | --- | --- |
| computing | 39.8 | 43.6 | 45.8 | 48.5 |
| sending | 4 | 4.5 | 5.1 | 5.3 |
| disk | 0.1 | 0.1 | 0.2 | 0.2 |
| other kernel | 5.4 | 6.6 | 8.7 | 12.2 |
| other programs | 7.2 | 8.8 | 10.3 | 12.6 |
| idle, with a disk busy | 0.1 | 0.1 | 0.1 | 0.2 |
| idle | 2.8 | 31.4 | 36.8 | 41.3 |
| stolen | 0.5 | 3.6 | 10 | 24.8 |

Waits, in seconds. A machine has finished when half of its devices have:

| Phase | waits | limit | devices: half, 90%, last | machines: half, 90%, last | the last tenth were in | and were |
| --- | --- | --- | --- | --- | --- | --- |
| cold start, to a fix | 1612 | 3 | 12, 24, never | 12, 15, 21 | green-deep 28%, red-hall 25% | missed 100%, finding_time 0% |
| cold start, to a good fix | 1612 | 3 | 21, 126, never | 21, 23, 41 | red-train 55%, red-hall 12% | wide 54%, missed 45% |
| return, to a fix | 673 | 2 | 3, 6, never | 3, 4, 9 | red-train 62%, green-train 33% | missed 72%, finding_time 13% |
| return, to a good fix | 673 | 2 | 9, never, never | 9, 11, 14 | red-train 93%, blue-train 6% | wide 73%, missed 18% |

Answers, in ms. One that waits for every grid takes at least 180. For the rest of its second a daemon sleeps, until samples or grids come:

|  | count | latency | at 99% | on a core | waiting for one | peers | on the worst tenth of machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 254 | 170 | 248 | 31.85 | 214.48 | 0 | 12% |
| tracking | 161031 | 139 | 243 | 17.98 | 104.97 | 39 | 12% |
| tunnel | 29055 | 176 | 247 | 15.80 | 113.69 | 1 | 12% |
| return | 1104 | 196 | 248 | 58.22 | 239.02 | 0 | 13% |
| all | 191444 | 148 | 245 | 17.90 | 107.21 | 33 | 12% |
| the slowest 1% | 1951 | 247 | 249 | 25.28 | 246.93 | 29 | 18% |
| missed while tracking | 25180 | 242 | 316 | 20.98 | 325.78 | 0 | 16% |

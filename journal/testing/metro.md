# The metro at rush hour

## The question for many machines

One machine of 32 cores ran the smallest cut of `scenarios/metro.toml` as eight machines on loopback: about 640 devices, with an interchange of 150. It kept every promise
through a kill, a freeze and an emptied folder, and it was full. So it cannot carry the interchange of 2,000, and loopback has no MTU, no cost for a packet and no loss of unsynced writes.

**Does an interchange of 2,000 whose devices lie on many machines hold its rate and its deadlines while machines fail as a train arrives? And at how many devices a core?**

The interchange with its two trains is 2,192 devices, and two cores carry about 35. The smallest cluster that holds it beside some lines is therefore 96 machines, with an MTU of 1500.

The run on 96 machines, at 17 devices a core, never left its cold start: 9% of its fixes were good before any fault. So it left the first half of the question open.
On one machine 18 a core give 75%, and these machines lose 30% of their time to tunnels and to their host. The next run has 160 machines and the smallest cut, which is 8 a core.

The last run repeats that on the final code without the stagger. The same machines then form five teams of 32 without the interchange, to find how many devices of ordinary lines a core carries.

The records of those runs were lost before they were written down, so they are run again and nothing of them is quoted. The repeat has one more question: **which devices pass the link's budget, and at what age?**
The run on 96 machines did so 314 times, by up to 965 kbit/s. Each machine now keeps a row for each second of each device (`bench/sim/realtime/metro_share.py`).

Both runs on 160 machines of two cores left the interchange short of CPU, so one question is left: **does it hold its rate when it has the CPU?**
Every machine receives all of the interchange's multicasts, so more small machines would not tell. The next run has 64 machines of eight cores, which is 5 devices a core.

Commit 232d6162 claims to mend two things that only many machines had shown, and one machine can try it only in virtual time. So two questions are new.
**Does the interchange now reach 95%, without its spells of few peers? And does every link keep its budget when the machines are short of CPU?**
Run D repeats run C on a new seed. Run E confines each share of the same machines to fewer cores.

The [connected city](city.md) has its own questions.

## The interchange, with faults

All in real time on samples with `--audit`, without the stagger, for 180 s, with an MTU of 1500. Each run has the smallest cut: about 2,500 devices at a time, of which 2,000 are in the interchange. That makes all machines one team.
They were virtual AMD EPYC machines joined by tunnels, whose speeds differ by up to a factor of 2. Some of run A's lacked AVX-512. Each run is one seed under one sky.

```sh
bench/sim/realtime/metro_share.py canopy KEPT --out DIR scenarios/metro.toml --scale 0.001 --seed 4112 --audit --hosts ... --host-index I --start-at T
canopy check KEPT*/summary.json.gz --fault 102:25 --hindered 55,56 --emptied 57
bench/sim/realtime/metro_figures.py KEPT* --faults 102 137 --follow interchange
```

In each, 2% of the machines lost power for 7 s, 2% had 100 disk operations a second for 22 s, one was frozen for 10 s, one was replaced by an empty one, and a tenth were cut off for 15 s.
A train of 100 gets its signal back in the interchange at 104 s. In run A we set the faults 40 s late, so they missed that train, and the empty machine came after the end. Its devices are unchecked.

| | Target | A | B | C |
|---|---|---|---|---|
| Machines, and devices a core | 1,000 of 2 cores, 50 | 160 of 2 cores, 7.9 | 160 of 2 cores, 7.9 | 64 of 8 cores, 4.9 |
| Code | | 77324c60 | c21b278e, with narrow calls and long turns | 741b70b5, with long turns |
| Seed, and faults from and to, s | | 4111, 139 to 162 | 4112, 96 to 121 | 4112, 102 to 127 |
| Violations, in fixes | 0 | 0 in 359,432 | 0 in 357,601 | 0 in 407,852 |
| False claims, reused epochs, lost grids | 0 | 0 | 0 | 0 |
| Grids traced to a log, and not traced, in millions | | 20.9, 0.8 | 18.5, 2.4 | 8.5, 10.1 |
| Devices over the link's budget, and the most kbit/s | 0, 300 | **16, 352** | **7, 735** | 0, 291 |
| Good fixes with signal outside the faults: ten or more in reach | 96% | 76.8% | 65.5% | 89.8% |
| The interchange | 95% | 77.1% | 64.5% | 90.8% |
| All venues | | 76.6% | 65.3% | 89.5% |
| All venues, during the faults | | 74.3% | 48.4% | 76.5% |
| The contract's good-fix rate, which counts tunnels too | | 73.3% | 60.4% | 84.4% |
| `missed`, on machines that did not fail | 0.1% | 6.0% | 7.3% | 0.28% |
| Their latency at 99.9%, ms | 240 | 247 | 248 | 239 |
| Each train's wait at 90%, s | 5 | 8, 11, 12, 13, 20, 38 | 16, 41, and three never | 5, 7, 11, and two never |
| The same during the faults | 10 | One never | 9, 16 | 4, 31 |
| `canopyd` and the world, ms for each device-second | | 51, 15 | 49, 15 | 38, 8 |
| The cores that both took on a machine | | 1.03 | 1.01 | 1.82 |
| A machine's idle time | | 30% | 27% | 72% |
| Time that its host took, at the median and at 90% | | 2%, 6% | 5%, 24% | 3%, 10% |
| Sent by a machine: kB and packets a second | | 915, 2,600 | 915, 2,300 | 986, 1,900 |
| Datagrams later than the world had drawn | | 4.5% | 11% | 2.4% |

Figures of a machine are medians. A summary traces only a sample of its grids, and an emptied machine's earlier ones cannot be traced. None of the three had the round's last code:
[the narrow calls](../bugs/slow-devices-call-too-widely.md) and [the long turns](../system/longer-turns-to-search.md) were both taken back. B and C have the same seed, so their difference is mostly the CPU.

**The answer.** With the CPU, the interchange keeps every promise and its latency through all five faults. Its rate falls to 73% for the worst 5 s, and is back at 90% about 10 s after the last fault. It does not reach 95%.
On machines of two cores it does not hold even at 8 devices a core.

## The repeat, after the calls were mended

Runs D and E repeat run C on one new set of 64 machines of eight cores, held for 14 minutes. In E, `taskset` confined each share to three cores, and the tunnels could still use all eight.
One machine was replaced at about 100 s and was back at 123 or 124 s. The other four faults began between 100 and 104 s, and lasted as in C.
The figures come from `canopy check --fault 99:23 --hindered 55,56 --emptied 57` and `metro_figures.py --faults 97 132`. The programs checked their invariants, and no daemon crashed.

| | Target | C | D | E |
|---|---|---|---|---|
| Cores for a share, and devices a core | 2, 50 | 8, 4.9 | 8, 4.9 | 3, 13.1 |
| Code, and seed | | 741b70b5, changed, 4112 | dfc9fe53, 4213 | 214f712a, 4214 |
| Violations, in fixes | 0 | 0 in 407,852 | 0 in 390,543 | 0 in 344,616 |
| False claims, reused epochs, lost grids | 0 | 0 | 0 | 0 |
| Grids traced to a log, and not traced, in millions | | 8.5, 10.1 | 8.5, 9.3 | 7.0, 7.8 |
| Devices over the link's budget, and the most kbit/s | 0, 300 | 0, 291 | 0, 290 | 0, 287 |
| Good fixes with signal outside the faults: ten or more in reach | 96% | 89.8% | 90.4% | 73.9% |
| The interchange | 95% | 90.8% | 92.0% | 74.3% |
| Its fixes with under 70 peers | | 9% | 5.1% | 14% |
| All venues | | 89.5% | 90.2% | 73.7% |
| All venues, during the faults | | 76.5% | 77.4% | 61.7% |
| The interchange's worst 5 s in the faults | | 73% | 66% | 42% |
| The contract's good-fix rate, which counts tunnels too | | 84.4% | 84.0% | 68.0% |
| `missed`, on machines that did not fail | 0.1% | 0.28% | 1.35% | 8.4% |
| Their latency at 99.9%, ms | 240 | 239 | 246 | 247 |
| Each train's wait at 90%, s | 5 | 5, 7, 11, and two never | 6, 6, 12, 16, and one never | 17, 45, and three never |
| The same during the faults | 10 | 4, 31 | 20, 28 | 8, 30 |
| `canopyd` and the world, ms for each device-second | | 38, 8 | 54, 12 | 45, 11 |
| The cores that both took on a machine | | 1.82 | 2.57 | 2.20 |
| Time that its host took, at the median and at 90% | | 3%, 10% | 13%, 30% | 11%, 22% |
| Sent by a machine: kB and packets a second | | 986, 1,900 | 974, 1,800 | 960, 1,900 |
| Datagrams later than the world had drawn | | 2.4% | 7.6% | 9.3% |

E adds 4265dabc, the second version of [the fix to the calls](../bugs/slow-devices-call-too-widely.md). Neither run has e154b4a0, which changes hurried devices, or the later changes to the search.
In E the count of the hidden was too small 3 times, where its risk allows 345.

**The budget holds when CPU is short.** E missed more epochs than A and B did, and no link passed its budget, where 16 and 7 had. That is one run. In A and B the tunnels were short of CPU too, so their beacons may have come later.

**The interchange still misses 95%.** D's machines were slower than C's: their hosts took four times as much, and the simulated world cost half as much again, much as `canopyd` did. So C and D do not isolate the change of code.
We sorted D's 54 machines that no fault touched by the time that their hosts took. These are the interchange's seconds outside the faults, for each quarter of those machines:

| The host took | Good | `missed` | Fixes with under 70 peers |
|---|---|---|---|
| 0 to 3% | 96.1% | 0.39% | 1.2% |
| 4 to 13% | 95.9% | 0.76% | 1.3% |
| 14 to 21% | 93.2% | 1.4% | 3.9% |
| 21 to 49% | 86.0% | 3.3% | 11.6% |

In C the spells with few peers hit devices singly. In D they follow the machine, and are nearly gone where it has its CPU. We infer that [the urgent calls](../system/urgent-calls.md) are mended, and that starved devices shed the rest.
This split was chosen after the run, and no whole run has reached 95%. Even the best quarter misses four times the epochs that the target allows.

These remain in D, and we did not trace them:

- A third of the interchange's loss is the 2.6% of its fixes that state over 1 km, mostly 14 km. Half of those are on six machines whose hosts took 24 to 49%, of which two also had a fault.
- A fifth of the loss is `missed`. Newcomers of 10 to 20 s missed 13% of their seconds, where they had missed 3.7% in C. Those over a minute old missed 1.0%.
- The interchange was back at 90% about 20 s after the last fault, where C took 10 s.

Stations that a train has left had 11 and 36% good fixes, and the train that ends at a quiet stop had none there. [Their cause in C](#each-miss) is still a known issue.

## Devices a core on ordinary lines

Teams of 32 machines of two cores, without the interchange and its two lines, without faults and without `--audit`. Seeds 4120 to 4124 at 77324c60, one run each. Rates are of all venues' eligible seconds with signal.
The first row is seed 4152 on the code of run B. These and four runs that compared [the turns to search](../system/longer-turns-to-search.md) had no violation in 1.0 million fixes, and broke no promise.

| Stagger | Devices a core | Good | Missed | `canopyd`, ms for each device-second | Cores that it and the world took | Sent, kB/s |
|---|---|---|---|---|---|---|
| No | 6.0 | 89.7% | 0.8% | 44 | 0.70 | 150 |
| No | 10.2 | 84.4% | 4.9% | 44 | 1.14 | 241 |
| No | 15.3 | 58.0% | 22% | 39 | 1.50 | 338 |
| No | 18.9 | 27.0% | 39% | 32 | 1.58 | 388 |
| No | 25.2 | 1.3% | 69% | 24 | 1.66 | 436 |
| No | 30.0 | 0% | 89% | 19 | 1.66 | 433 |
| Yes | 16.5 | 47.1% | 32% | 37 | 1.58 | 351 |
| Yes | 21.1 | 5.5% | 63% | 29 | 1.63 | 389 |
| Yes | 23.5 | 1.4% | 71% | 25 | 1.65 | 404 |
| Yes | 31.7 | 0% | 93% | 16 | 1.64 | 425 |
| Yes | 41.3 | 0% | 99% | 11 | 1.64 | 478 |

So such a core hosts 6 to 10 devices, where 50 were asked. The stagger gains nothing here, and was not run under 16 a core.

**Extrapolated, not run.** At 55 ms for each device-second, 100,000 devices would keep 5,500 such cores busy, and need 10,000 to 17,000 to be served as in the first two rows. On 1,000 machines they would have no good fix.
A line's team talks only within itself, so its bytes for each machine should not grow with the metro. Every machine of the interchange's team sends about 1 MB a second, in all three runs.

## Each miss

| Miss | Cause | What we tried |
|---|---|---|
| Devices a core | Plain lack of CPU. A machine gives 1.65 of its two cores to the run, and a device that is served costs 44 ms and 11 for the world. Fifty a core would need 16.5 ms for both. The world alone takes two thirds of that | The stagger, which only spreads the answers and so cannot help a full machine. Longer turns to search |
| `missed`, and the rate and latency on two cores | All devices start cold at once, and without timestamps each must search for itself. In a profile of a hall's start, the search's folds and transforms led. Devices then take turns, and one that waits does not know the time to within the deadline, so its line is `missed`. In run A, devices without a first fix were 5.5% of the seconds outside the faults, and the others missed 1.0%. The three worst machines lost a quarter to a third of their time to their host | [Longer turns](../system/longer-turns-to-search.md): 49 to 63% good at 15 a core, but taken back. More CPU, in run C |
| `missed` in run C | Newcomers of 10 to 20 s missed 3.7% of their seconds in the interchange, and those over a minute old 0.18%. The rate was twice as high on the quarter of the machines whose hosts took most | The same turns, which run C had |
| The interchange in run C | Fixes with 80 peers or more were 97.5% good. The 9% with under 70 were 42% good, and make three fifths of the loss. Such spells last 2 to 4 s and hit devices singly, not by machine. On the link alone, with the same crowd and churn, calls take over a fifth of the budget in 10.7% of the seconds, where they mostly take a tenth. So the roll call probably takes those peers' places. Spells were twice as common while a train pulled in | Calls that turn eager only when two fifths may be hidden, in place of one. On the link alone that halves those seconds, to 5.6%, and the count of the hidden goes from 5.8 to 6.4. Asking for twice the news changed nothing. Not kept. Whole devices later [showed the cause, and another change mended it](../system/urgent-calls.md) |
| Stations that a train has left: 5 and 25% good in run C. Trains that never have a good fix at an empty or quiet stop | [A former crowd keeps its fifth](../bugs/witnesses-03-a-fifth-of-a-list-of-beacons.md). Of the 20 that stay when 60 leave, 16 may be wrong, until newcomers replace them. It is not the CPU: in virtual time such a stop had 0% good fixes by beacons, and 94% with a hardware's list (seed 4171). We traced the station, and infer the trains, which leave larger crowds too | The same run with a list, which is optional equipment. By beacons, a crowd that has left looks like one that is cut off, and forgetting it gave wrong answers |
| Groups of under ten: 4% good | They state 14 km, as the known issues say of small groups with `--multicast` | [Other work](riders-day-results.md) |
| The other trains' waits | The median is 4 to 5 s in run C. In virtual time, with an interchange of 10 and seed 4101, five of the seven arrivals waited 4 to 9 s at 90%, and two for good, so most of it is [the search after a tunnel](../signal/searching-in-turns.md). The 31 s are riders on machines that were cut off or failed. The others waited 8 s | With longer turns, four trains at 9 devices a core waited 8, 9, 17 and 17 s, in place of 10, 10, 14 and 94 |

In run C, the four largest stations of the ordinary lines had 97 to 98% good fixes outside the faults.

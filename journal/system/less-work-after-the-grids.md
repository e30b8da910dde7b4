# Less work between the last grid and the answer

## The problem

All devices on one machine take in their last grids at the same instant, and must answer 70 ms later. Among 45 devices the work in between took 5.5 to 5.9 ms of a daemon's 23. The aim was about 1 ms, with the same answers.
**It now takes 3.9 to 4.0 ms, so the aim is missed.**

The figures are microseconds for each device-second of real daemons on IQ samples. They are from `perf` at 3 kHz, with frame pointers, on four cores of a busy Zen 5, from second 16 of a run on. The machine has no cycle counters,
and one binary varied by up to 19% between runs. A row of 50 µs rests on about 130 samples.

| Stage | 45 devices, before | After | 100 devices, before | After | Roofline for 45 |
|---|---|---|---|---|---|
| Sky positions, by all satellites and by GPS | 520, 560 | 360, 350 | 910 | 520, 650 | 30 |
| Survey, clocks, layout and orientation | 1,300, 1,380 | 1,020, 1,000 | 1,940 | 1,330, 1,570 | 150 |
| The geometry's bound | 1,520, 1,640 | 990, 980 | 2,820 | 1,430, 1,710 | 150 |
| Protection levels | 670, 740 | 430, 400 | 890 | 450, 530 | 70 |
| Shifting, summing, solving and the monitor | 1,460, 1,530 | 1,230, 1,140 | 2,340 | 1,550, 1,840 | 100 |
| **All** | **5,480, 5,860** | **4,020, 3,860** | **8,910** | **5,280, 6,300** | **500** |

The rooflines are rough estimates, of each stage's arithmetic in full vectors and of fetching its data from memory once. Every stage is still 6 to 12 times above its own.

## What each change gains

Each row is the time of the functions that it changed, before and after the commit that holds it. No row has a run to itself. Those marked * are of 100 devices, in a pair of runs whose unchanged code also got 9% faster.

| Change | Before | After |
|---|---|---|
| The 378 pairs of satellites that may be wrong are screened eight at a time (`subset_screen`). Only a pair that may widen a level is solved exactly | 280 | 110 |
| `select_rank` replaces `std::nth_element`. It moves values without a branch on their order | 190 | 60 |
| One device's descents take 16 ranges at a time, in floats (`leg_kernel`) | 115 | 20 |
| A tie's 12 directions are one vector, and a tie that cannot tighten its far end is never made (`tie_kernel`) | 215 | 150 |
| A ride's error is sorted only in the directions whose weighted sum could beat the worst so far | 105 | 55 |
| The residuals and the bottlenecks are read once for each solve, where the bound read each three times. The chain of recent ranges is found while the graph is still in the cache | 220 | 45 |
| The normal equations sum the shared unknowns apart, and a suspect's bias in a pass over its own ranges | 345 | 290 |
| Only the 48 pairs that carry most variance get an influence | 75 | 35 |
| The shape is proven in every fourth epoch | 95 | 25 |
| A sky position reads the one tap that it needs, and takes a plain root for `hypot` | 600 | 420 |
| * Each neighbour's records lie in one array (`FlatMap`). These are the steps through trees | 235 | 65 |
| * A place by GPS alone gets its error only when it replaces the place by all satellites | 210 | 140 |
| * Shortest paths in full vectors (`all_paths`) | 85 | 20 |
| * Suspects are sorted only for the worst direction | 90 | 50 |
| * Hinges are counted as the group grows | 95 | 70 |
| * An older ride's ratios without branches | 65 | 45 |

**The answers are the same.** In a virtual run of 45 devices, the geometry's commit moved no bound of 1,437 by more than 1 cm. The screen gave exactly the bounds of visiting every subset, and the last commit changed none.
The one change of behaviour is that a proven shape can be three seconds older.

## Wrong guesses

- Vectors were to make the ties four times faster, and gave 1.4. The kernel seems to wait for memory: a tie is 200 bytes, and a crowd has some 2,000.
- `hypot` showed as 65 µs under the sky positions. With a plain root the same time showed in its caller, probably as the wait for the chain of divisions before it.
- A group of matches was taken to have at most one for each device. The median of a device's partners has one for each range, which the tests showed before the change was merged.

## What is left

The profile is now flat. The largest function takes 160 µs, and the largest forty together under half of the time. Local changes will not give the remaining factor of four.

| Not done | Worth, µs | Why not |
|---|---|---|
| Solve and bound the layout in mid-second | About 1,700 off the answer's path, and none off the total | The peers' ranges travel with their grids, and the bound reads this epoch's sky positions and weights. An early layout would rest on ranges that are a second older, in which a ride goes 100 m. That needs a new argument for the bound |
| 600 ranges in a solve, from 1,400 | About 350, by an earlier trial | It changes the answers, and was not measured under harsh ranging |
| Sky errors and sums with one grid in each lane | About 400 | It needs another layout of the grids |
| Fewer signatures at `--multicast` | Up to 2,500 | See below |

At the daemon's defaults, with multicast and distances alone, 40 devices take 3.6 ms for these stages. libsodium then takes 2.5 ms, which is about 60 µs for each peer's signed message, where unicast takes a few tenths.
It has no batch verification and keeps no table for a known key, and curve arithmetic of our own is not worth a tenth of the CPU. A key that the whole group shares would let any member forge any other's grids.

# Only as much signal as the crowd needs

## The problem

Of 20 ms a device-second in real daemons, 9.6 went to the signal. The [first duty cycle](duty-cycle.md) had one step of 0.46 s, needed timestamps and a first part of 0.82 s, and never started among forty.
The aim was to save what the bound can spare, and lose at most 0.3 points of good fixes.

Unless said otherwise, runs are virtual, on correlator outputs, 32 to 45 s long and counted from 20 s. Each has one to three skies, so differences of 0.3 points are within their noise.
*Forty* is forty devices at 15 to 20 dB-Hz, *life* the same at the daemon's defaults, *distances* that with short ranging and no timestamps, and *the hall* has 150 by unicast.

## What to share

| Forty, two skies | Good | Median bound | Signal's CPU saved, by the profile |
|---|---|---|---|
| Everything | 99.95% | 42 m | |
| GPS in one epoch of four | 99.28% | 51 m | 34% |
| Half of the sky each | 99.18% | 46 m | 36% |
| A window of 0.54 s | 99.85% | 44 m | 43% |
| A window of 0.34 s | 98.51% | 50 m | 61% |

Time wins. Noise averages over devices times seconds, but echoes only over devices, and a shorter window keeps every device on every satellite. It also lets the front end sleep, and no wrong peer can own a satellite.
The other two are in the commit "Try sharing out the sky, and GPS".

## The controller

Each need is the signal that was taken times the shortfall of a margin, and a window follows the largest need among those who use it. A quantile would let a large crowd sleep more, but would drop exactly the weak neighbour.

I expected noise to cost the fixes. As the first time, it was rides.

| Change, each on top of those above | Before | After |
|---|---|---|
| The own window keeps evidence against an older ride. Forty | 98.5% at a window of 0.34 | 99.7% at 0.66 |
| A sleeper ranges in a burst. Life | 98.7% at 0.55 | 99.7% at 0.42 |
| Instead of that, longer own windows (rejected) | | 99.3% at 0.61 |
| Each lost good fix raises the request by half. Distances, which has 99.6% awake | 98.6% at 0.54 | 99.6% at 0.87 |
| The same, the hall, which has 99.9% awake | 98.2% at 0.62 | 99.55% at 0.95 |
| A few peers whose window has faded leave the pool. Distances, without the last row's rule | 99.0% | 99.4% |
| The burst lasts 30 s, and a bound that signal cannot mend asks for none. The hall, one sky and then three | 99.55% at 0.95 | 99.6% at 0.77 |

One faded peer that no range tied cost twenty devices a fix at once: 1,200 m times its share. Each change between even ranging and a burst left a second with few ranges.
An earlier burst gave nothing with distances.

## Mistakes

- **A false claim.** A ride's reach counts from 0.43 s, and a window may now begin at 0.66 s. I had let only the ranges cover that time. Sixty audited runs with rides, liars and repeaters passed, but `own_ride` reached 0.98 of its claim.
  A hop placed wholly in the gap then gave 1.43, though no bound broke. The own and the pool's reach now include the gap, which costs a metre of the median bound. In 24 more runs aimed at it the worst was 0.89.
  `SleepingCluster.AllowsForAHop…` is that hop.
- **Slow peers got five blocks.** The request was met by the last part that is sent, and real daemons often cut an earlier one. I found it when the district's benchmark had lost a point. It is now met by the first part, and a sleeper
  sends early to all instead, which took the parts from 2.7 to 2.2 a second.
- **A window that never woke.** The 0.22 s that a front end has slept before it is woken were fed back as the next gap. It cost `life/journey` two points.
- **A lone device slept too.** At 45 dB-Hz it took 0.2 to 0.5 s, with the same errors. But a hop of 45 m in its gap cost 5 s of fixes, which failed a test of anchors, and a gap of 0.42 s failed it too. With GPS alone it saved nothing.
  It is in "Let a strong lone device sleep too, and keep a sleeping crowd's ranges steady". Taking no clock rate from that window did not help.

## Result

Real daemons, 45 devices, side by side on one seed, before the last three fixes above:

| | Awake | By need |
|---|---|---|
| `canopyd`, ms a device-second | 17.7 | 15.05 |
| The world's | 5.9 | 4.8 |
| Front end, s a good fix | 1.00 | 0.66 |
| Link, bytes a good fix | 23,750 | 23,790 |
| Good fixes | 99.73% | 99.54% |

Whole scenarios, with [searching in turns](searching-in-turns.md), against the same build with both switched off:

| Scenario | Skies | Awake | By need | Window | Median bound |
|---|---|---|---|---|---|
| `station` | 6 | 99.76% | 99.63% | 0.66 | 41 to 45 m |
| `deep`, its first 45 s | 2 | 99.27% | 99.55% | 0.99 | 45 to 44 m |
| `life/station` | 2 | 98.42% | 97.78% | 0.60 | 31 to 40 m |
| The same, an earlier build | 3 | 97.68% | 98.13% | 0.60 | 36 to 42 m |
| `life/stragglers`, that build | 3 | 99.56% | 99.72% | 0.66 | 45 to 50 m |
| `life/journey` | 2 | 65.97% | 65.19% | 0.97 | 48 to 49 m |

So the limit of 0.3 points holds in `station` and `deep`, and is not shown for `life/`. `commute`, `mall` and the rest were not run.

## Can a large crowd sleep more?

Most of a hall's lost fixes are set by `ride`, so we tried to let those ask the peers for nothing. These are of 150 devices on one seed, from second 14 on, newcomers included.

| Rule | Mean gap, s | Bounds over 75 m |
|---|---|---|
| As it is | 0.27 | 0.39% |
| A fix lost to `ride` raises no request | 0.33 | 1.26% |
| Nor does any bound that `ride` sets | 0.45 | 0.83% |
| A fixed gap | 0.60 | 1.54% |

Each costs more than the 0.3 points that are allowed, so none was kept. Even the last would save only about 3 ms of 19: a whole second of signal costs 9, and the other 10 do not shrink with it.

## What is left

- The hall hardly sleeps, since one of 60 peers is nearly always in trouble, mostly with a ride's reach. A tighter reach by ranges would free that.
- A sleeping crowd that hops 45 m in half a second loses 3 s of good fixes, where awake it loses 1 or 2.
- Every device still searches for the time by itself in a cold start, for about 30 ms in all.

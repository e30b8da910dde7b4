# An aimed hunt by beacons, and platforms with trains

All runs are virtual, on correlator outputs.

## The hunt

`canopy hunt --threats partition restart train liars`, from seed 48100000 at 35b4f9cc, ran 47 scenarios with 59,397 covered fixes, and found nothing. That says little, since 9% of its seconds had a bound under 250 m.

So we drew scenarios by hand. One device at 6 to 30 dB-Hz hears 1 to 9 wrong peers in half of them, and 10 to 14 in the rest. Four times as many sound neighbours are dead from the start, or are cut off later.
The wrong ones are under a liar, a ramp of liars, a repeater, or a repeater that all ride away from. Moves are 25 m to 2 km. The device restarts on a kept, old or empty disk in 60% of the runs, and has reflections in half.

| Code | Runs of 36 s | Covered fixes | Of that device | Of those, under 300 m | Violations | Runs with false claims |
|---|---|---|---|---|---|---|
| With [the check beside wrong satellites](../bugs/skeptic-01-reflections-confirm-a-lying-pool.md) | 400 | 61,766 | 7,672 | 1,095 | 0 | 15 |
| At 8e4a93ca, other seeds | 150 | 20,295 | 2,974 | 356 | 0 | 0 |

The 15 were [one bug](../bugs/count-of-wrong-peers-claimed-by-beacons.md), and pass now. The worst error was 0.96 of its bound.

## Platforms

These are `life/station` without its tunnel and churn, on seed 31. A train stays for 20 s every two minutes. Each rate is of the platform's good fixes, from 15 s after a train has left until the next.

| Platform | Train | After each train | The same spans without trains |
|---|---|---|---|
| 12 | 50 | 56, 76, 73, 86, 62% | 44, 62%, and not run further |
| 20 | 100 | 88, 64, 87, 89, 87% | 64%, and not run further |
| 40 | 400 | 95, 50%, and not run further | 96%, and not run further |

No bound broke. The fall after the second train of 400 was not traced. Nor was why small platforms do better after a train. Without trains they had the same rates at 35b4f9cc.

## What small groups could win back

Each row switches one part of the test for a repeater off, which is the most that a change to it can gain. Neither was kept. Rates are good fixes from 30 s on, on seeds 21 and 22.

| Part | Scenario | With it | Without |
|---|---|---|---|
| Two devices must stand 56 m apart | `life/stragglers` | 0, 0% | 73, 43% |
| That, and peers near an antenna count as wrong | A station of 14 | 82, 63% | 91, 89% |

The stragglers' log odds have a median of 22, where 21 are needed. Under four repeaters at or near their middle, the highest of 2,000 was 4.
So the first part may be needless. But in a huddle the places by GPS spread too little to guard against side peaks just after a repeater begins, and that case was not searched.

The search is now made, and [the first part is gone](../bugs/a-huddle-never-excluded-a-repeater.md).

## The second train

The platform of 40 on seed 31 had trains of 400 from 30 and from 150 s. From 15 s after the second, 74% of its bounds were within 75 m, against 94% after the first.
The first train is still listed when the second comes, so the devices count 700 to 990 neighbours and a fifth of 140 to 197. Beside that fifth, all who are heard may be wrong, so the second train often vouches for nothing.
Six devices had credit from the first train only up to 151 to 186 wrong neighbours, a few short of the new fifth, and stated 14 km. Two had lost it by creep, which no longer ends it. Two more had pools that their own signals did not confirm again.
We did not let a smaller crowd's credit stand for a larger one, since the later train may have been in reach unheard. It stays open.

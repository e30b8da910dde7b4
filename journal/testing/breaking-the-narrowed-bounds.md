# Trying to break the narrowed bounds

An independent tester, a model, read each change that has narrowed a bound since 2a8cfd6a, and drew small scenarios at the edge of its premise. From a third to a half of the draws were mutations of the closest so far.
All ran audited, in virtual time, on the correlator signal, on new seeds, and on builds from 9d1b15ac to d97be67a.

| Aimed at | With | Scenarios | Covered fixes | Within 75 m, strict / sound | Worst error over bound |
|---|---|---|---|---|---|
| Calm accelerometers | Gentle, abrupt and doubled rides, hops, lifts with stuck barometers, forged calm, fades and pauses | 125 | 22,141 | 61 / 92% | 0.94 |
| The newest ranges | Rides under a repeater or a fade, late and thin links, deaf peers, slow disks, clock jumps | 119 | 20,733 | 16 / 83% | 0.75 |
| The timetable | Such rides on slow processors | 26 | 2,193 | 21 / 81% | 0.45 |
| The sound geometry | A wrong fifth without grids, faults that had just ended, bridges of wrong ranges, small pools, few sessions | 224 | 32,444 | 7 / 49% | 0.55 |
| The pooled storm | Slopes of up to 7 m a degree, two reflections in each of two rooms, one wrong peer, GPS alone | 150 | 6,520 | 0 / 3% | 0.56 |
| The odds by residuals | A wide repeater, harsh echoes, blocked skies | 17 | 505 | 2 / 37% | 0.07 |
| The renewed credit | A wrong or creeping fifth after a tunnel | 7 | 2,517 | 20 / 97% | 0.36 |
| Anchors after a tunnel | A wrong anchor, hops, late links | 35 | 2,333 | 26 / 82% | 0.58 |

None of the 89,386 fixes broke a bound. The ratio of 0.94 is that of an abrupt start at 100 m/s, where 2a8cfd6a reaches 0.97.

| Claim | Checked | Worst ratio |
|---|---|---|
| `calm_ride`, `calm_lever` | 2,218, 994 | 0.54, 0.18 |
| `ride`, `pool_ride`, `sound_ride` | 13,766, 7,968, 5,983 | 0.92, 0.93, 0.93 |
| `pooled_storm` | 3,331 | 0.51 |
| `sound_lever` | 39,679 | **1.89**, and otherwise 0.92 |
| `remembered_place` | 29,366 | **1.14** |

`canopy hunt` added 15 scenarios and 14,582 fixes for `calm_ride`, `storm`, `anchors`, `repeater`, `ride` and `ranges`, with no failure. Few of those bounds were narrow: under `calm_ride` 2% of the seconds had a good fix, and only 35 calm claims were made. So that hunt hardly tests the calm limit.

## Finds

- [Former liars turned a small pool's layout](../bugs/former-liars-turn-a-small-pool.md). It was new, and is mended.
- `rider_paused_after_an_abrupt_start` had a false `remembered_place`. Four of six variants show it, by up to 1.26, and none does on 2a8cfd6a. It is [mended](../bugs/remembered-place-forgot-a-ride.md).
  The ride's level kept the bound, at up to 0.93. A guess is that the remembered place's level lacks the ride from the signal's middle to the fix.

## What this does not show

The 17 wide repeaters were too few, and each began only once. They missed [a false proof of the layout](../bugs/half-pulled-places-pass-by-residuals.md), which a regression with many short repeaters then showed.
The renewed credit had only seven scenarios, and the storms left hardly a bound narrow. Nothing ran in real time or on IQ samples, or with guests, Wi-Fi's errors, over 40 devices, or for over 34 s, but for the hunts.

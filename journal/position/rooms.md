# A pool is not one room

## The problem

The fit and the bound took one clock and one venue's wrong satellites for all grids. Both are false where devices see different satellites, and [both](../bugs/rider-03-two-rooms-slide-off.md) [broke bounds](../bugs/rider-02-a-reflection-in-each-room.md).
A device is not told who shares a room, and skies overlap by any amount. So both answers come from each device's measured share of each peak. [The manual](../../docs/derivations.md#rooms) has the rules.

## Clocks

| Option | Verdict |
|---|---|
| Pool only one's own room | Not built. It needs a sharp border between rooms, and half a sky of GPS gives no fix |
| A clock for each grid | Not built. The bound's subsets work on one range for each satellite |
| A bias on the bound | Not built. It mends neither the error nor the confidence |
| **Three patterns over the satellites, as states** | Kept. One room gets patterns that are too small to matter, and rooms with nothing in common get free clocks |

## Reflections

These are median horizontal bounds of the tester's two scenarios with three systems and no timestamps.

| Option | No event | Clock steps |
|---|---|---|
| Before, and false | 80 m | 67 m |
| Bound by the largest view alone | 810 m | 246 m |
| **Leave two satellites out of each view** | 97 m | 112 m |

I first took the second row, thinking four wrong satellites too costly to enumerate. A downdate for each pair of the smaller view lets the existing screen do the rest. One room does not pay for that.
Hunts of rooms took 8 to 33 ms for each device-second on a crowded machine, the simulated world included, with no run of the old code beside them.

## Telling walls from fading

Fourteen standing devices of one room, at 10 to 15 dB-Hz under echoes of 10 dB, were the hardest to keep whole. These are their median bounds on two seeds.

| Rule | Bounds |
|---|---|
| No views | 114, 88 m |
| Any pair with under a quarter in common is apart | 125, 107 m |
| That, with one weight for all of a device's satellites | 128, 110 m |
| **That, only for a satellite that is apart from a fifth of the others, or plainly so** | 121, 98 m |

I had guessed that the weights caused the false pairs, and they did not. The even weights stayed because two true rooms with GPS alone had 640 fixes with them and 522 without.

## Other rooms

Thirty-two random scenarios had two to four rooms at 12 to 40 dB-Hz, one to three systems, and steps of one room's clocks. Some had a reflection in each room.
Before, two broke bounds, and 14 had under 70% of their fixes within `radius95_m`. With the clocks' patterns and two views, none broke a bound or claim, and the lowest share was 83%. One lost its only fix.
Six were run again with the final rules, and broke nothing. The sweep and the hunt's threat `rooms` now draw such scenarios.

## Left

- Pairs decide the views. Three rooms that each miss another of three satellites could have all three wrong.
- The echoes' scatter is still measured for the pool as a whole.
- A view that is left out widens the geometry's error by the inverse of the remaining devices' share. Rooms that all stay in are taken at their mean shares.
- The sweep and the hunt hold the likely errors in each scenario, but only against [gross misses](../../docs/verification.md#likely-errors). None of 23 swept scenarios broke that rule, though the four with several skies said 70% and met 14%. That includes spoofed and uncovered fixes. [Six others](../bugs/sweep-peers-undo-a-step-of-the-rate.md#confidence-under-several-skies) were looked into.

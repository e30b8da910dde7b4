# Devices that stayed behind stated a leaving train's Doppler shifts (partly open)

**Found by:** the tester `commuter`, a model.

**How it showed:** Sixteen riders left at 1.2 m/s². Four devices in two side rooms had shifts up to 71 Hz off for ten seconds.

**Cause:** [An earlier fix](rider-01-a-leaving-trains-velocity.md) only kept the pool's velocity from being stated. The shifts were still computed from it.

**Fix:** Where that velocity is not stated, the own carriers choose between it, the ground's and that of the own window. Only the shifts follow their choice, so no position or bound changes.

These are fixes whose median shift was over 15 Hz off, in virtual time.

| | Before | Ground at odds of 3 to 1 | At 12 to 1 | **And clear of noise** |
|---|---|---|---|---|
| Those who stay, on three seeds by distances alone | 56 of 211 | 16 | 22 | 25 |
| With timestamps, one seed | 14 of 124 | 3 | 5 | 7 |
| Riders at 5 to 12 dB-Hz, on the worse of two seeds | 0 of 180 | 3 | 1 | 0 |

**Cost:** The last row above is the cost to riders. The first form [gave riders whose signal had faded the ground's shifts](doubter-02-faint-riders-state-the-grounds-doppler.md) in 21 fixes of 468, and the present one in none of 780.

**What is left:** The window follows the pool, so it can lose the own signal, and under a third of the sky an error of the clock fits as well as the ground.

**What failed:** A search over 112 other velocities. With eight satellites or a lost signal, a far velocity nearly always fitted best, and gave shifts up to 130 Hz off.

**Measured again** on eight seeds, two of them with timestamps. These are fixes whose median shift was over 15 Hz off, and 20 for the riders, who are those of doubter-02.

| | Those who stay | Faint riders |
|---|---|---|
| As it is | 11 of 409, all under a third of the sky | 0 of 312 |
| The ground, unless the own carriers favour the pool | 3 | 261 |
| The same, only where ranges do not tie the device to its pool | 4 | 0, and 0 of 109 by distances alone |
| No fix that states no velocity | Costs 268 of the 409 fixes | |

The third row is a gain at no cost that we saw, and is the next thing to build. It is 17b505c2, which a968b8e2 undoes, since it came after the last check of the promises had begun, and has no test. A fix must have Doppler shifts, so it cannot leave them out as it does its velocity.

**Tests:** `FellowRider.StatesItsOwnDopplerShifts…`. `Open.DopplerShiftsAreTrueBeside…` had 19 Hz at the 97th percentile, against 8. That run now passes by chance, so the test has a second seed, with 12 Hz at the 99th.

## The third row was no gain

It was built again, and tried on riders whose ranging reaches 45 m. Their ranges do not tie them either. These are fixes whose median shift was over 15 Hz off, on six seeds with and without timestamps for those who stay.
The faint riders go at 20 m/s, or in a tram at 9 m/s under a third of the sky.

| The ground's shifts, where nothing ties the device and its carriers lean against the pool | Those who stay | Faint riders |
|---|---|---|
| Never, on the first seeds | 19 of 526 | 0 of 1,817 |
| Always, as in 17b505c2 | 8 | **64**, by 62 Hz and for good |
| Never, on new seeds | 33 of 512 | 2 of 891 in the tram |
| If the window has lost its signal, the ground fits better than noise, and the pool is under 12 m/s | 18 | **21** to 23 |
| **And the pool has just sped up** | 25 | 2 |

The last is kept, with the test `FellowRider.ThatHasParted…`. Most errors that are left are 15 to 30 Hz, and the worst was 47.
A trace showed why no choice among velocities ends them. The window follows the pool, so by the time the layout lets go, the own signal has left it, and under a third of the sky the rest fits several velocities alike.
The cure is to keep the window at the device's own velocity until its own carriers have followed the pool's.

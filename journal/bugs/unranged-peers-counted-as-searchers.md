# Peers that no range reached were counted as sharing the search

**Seen.** In seed 7100559 of `canopy hunt`, a device at 12 to 17 dB-Hz gave no output for a minute, and alone it had a fix after 27 s. Eleven devices stand within 149 m, and their radios range to 19 m.

**Cause.** The device never found its signal. A crowd divides the search because one find gives everyone a clock. A device knew that distances alone give none, but not that no ranging gives none either.
So it did two fifths of a lone device's work. It also used its peers' place in only one round of eight, since an unranged peer may be in another town.

**Fix.** Such a device searches as if alone. If peers have the signal within its assistance's limit, it works twice as hard for 16 rounds. Each round still covers the whole limit, and holds the 450 m around those peers to their own lower threshold.

| That scenario without its events, skies 2001 to 2008, 45 s each | Fixes | Skies with fewer than alone |
|---|---|---|
| Alone | 1,001 | |
| Before | 945 | 4 |
| After | 1,404 | 2: 187 against 188, and 56 against 75 |

The two changes were measured only together.

**Test.** `StartBeyondRanging.DevicesThatOnlyHearEachOther…`, whose scenario had 18 fixes before, 34 after and 13 alone.

**Left.** The seed still breaks the promise, now at another device. This signal is at the search's limit: a pass over all guesses takes 7 to 35 s and often misses it, and the two runs draw different noise.
So we take what is left for chance, which favours the solo run at some devices. We did not trace the new device.

**`life/weak-start` probably does not share this,** since its ranging has timestamps and reaches everyone. Under five skies with a wait that never ends, a device leaves after 10 to 15 s, before its crowd's median start.
The other two are devices of sky 1115 that run for 45 s without a fix. With the present code all who stay have fixes there, but one device's bound never falls under 13 km. Neither is traced.

# Half the CPU, and a deeper signal: asked and measured

The tunnel's CPU and `abyss` meet their targets, and the rest miss. **Three figures are worse than at b367a66:** the devices that 8 cores serve, the good fixes in real time and in `deep`, and the availability of `deep` with GPS alone.
The first two were [later traced and mostly mended](late-devices.md).

Real-time runs alternated between two commits on a virtual machine of 32 cores that ran nothing else, with AVX2 and no AVX-512. Each has three new seeds, and every answer was checked. No bound broke.

## CPU

| Figure | Asked | b367a66 | Measured | Commit |
|---|---|---|---|---|
| `district`, ms a device-second | 0.5 | 29.0, 29.4, 30.4 | 28.1, 25.4, 27.9: **0.97, 0.87, 0.92** | 77324c60 |
| Its good fixes, % | | 99.88, 98.70, 99.59 | 99.46, 98.42, 98.90 | 77324c60 |
| A minute in a tunnel, ms | 0.35 | 45.4, 46.9, 45.5 | 13.9, 13.3, 14.3: **0.31, 0.28, 0.31** | 77324c60 |
| The waits after it | At most 1 s longer | 3 s for all | A median of 4 s. The longest were 4, **5** and 4 s | 77324c60 |
| Devices that 8 cores serve at 99% | 480 | 200 or more | **About 160** | eb0899b9 |
| `district` beside `baseline` (58166978), which takes 11.0, 10.5 and 10.7 ms with GPS alone | The ratio | | 27.1, 26.1, 26.4: **2.5 times** | 3b4802d4 |
| One file beside GNSS-SDR | 100 times less | 65 | 67 to 75, [on a busy machine](same-answer-for-less.md#one-file-beside-gnss-sdr) | Earlier |

The `district` is `whole_run.py` for 50 s on seeds 739101 to 739103, and the tunnel is `tunnel.py` on seeds 739111 to 739113.
In the first and third pairs the host withheld 33 and 38 s of CPU from the new commit, and 3 and 22 s from the old. The second pair was quiet.
At 3b4802d4, on a quiet host, the same seeds gave 97.87, 98.72 and 98.74% good fixes. `baseline` gave 99.3 to 99.99%, and broke the deadline once, by 1.3 ms.

| Good fixes on 8 cores, in venues of 40 with aligned seconds, seeds 739121 to 739123 | 120 devices | 160 | 200 |
|---|---|---|---|
| b367a66 | | 99.90, 99.84, 99.97 | 99.92, 99.87, 99.80 |
| eb0899b9 | | 98.65, 99.55, 99.52 | 96.39, 99.69, 98.02 |
| 77324c60, on another such machine | 98.67, 99.70, 98.37 | 98.81, 99.33, 99.55 | 97.44, 98.38, 99.14 |

These are the loads `copies:N` of `overload.py`, and the simulated world shares the cores. The host withheld 127 s during eb0899b9's first seed and the virtual runs after it, and was quiet for 77324c60.
We did not run over 200 devices. The 240 that b367a66 was said to serve is of a processor with AVX-512, and [another trial](bounded-epoch.md#against-the-targets) gave 95% at 200 before the load shedder, so the old commit's limit varies with the machine.

A good fix in the `district` takes 26 to 28 ms of CPU. [Among 45 daemons](../signal/signal-by-need.md#result) on a faster processor it took 15 ms, 0.66 s of the front end and 23.8 kB of the link. The last two were not measured again.

## Good fixes

`canopy plan FILE --first-sky 73901 --skies 16 --signal correlator --no-solo`, at each scenario's whole length, in virtual time. No run had a violation or a breach.

| Good fixes, % | Asked | b367a66 | eb0899b9 | Its skies |
|---|---|---|---|---|
| `abyss` | 60 | 44.5 | **66.8** | 43 to 94 |
| `abyss` with the all-clear, over 90 s, at 3b4802d4 | 85 | | 69.9 | 34 to 93 |
| `station`, GPS alone | 75 | 67.9 | 72.7 | 0 to 98 |
| `deep`, GPS alone | 45 | 1.5 | 13.0 | 0 to 41 |
| `station` | At most 0.3 lost | 99.90 | **99.79** | 99.2 to 100 |
| `deep` | The same | 99.05 | 98.40 | 96.2 to 99.6 |
| `life/station`, which has a fade of 6 s | The same | 90.6 | **91.0** | 89 to 92 |

The rest of `life/` was not run. The all-clear needs `--set bulletin.all_clear=true --set bulletin.reach=1`. With the first alone no device hears it, and the figures are exactly those without it.

## The misses

| Miss | Cause | Attempts |
|---|---|---|
| The `district` | A whole second of signal is 9 of 19 ms, and the other 10 do not shrink with it. The hall hardly sleeps, since one of 60 peers nearly always has a wide ride. The rest is a flat profile on cold caches: outside the kernels no function has over 1% | [Kernels](../signal/cheaper-kernels.md), [signal by need](../signal/signal-by-need.md), [after the grids](less-work-after-the-grids.md), [outside the kernels](same-answer-for-less.md) |
| The tunnel's waits | The finder's call to the others takes a second. The one run with a wait of 5 s was not traced | [Searching in turns](../signal/searching-in-turns.md), and ad89a2ff, which searched briefly in every epoch |
| 480 devices | Eight cores would leave each 16.7 ms, and daemon and world take 25 to 36. All answers also fall in the same 0.2 s | [A bounded epoch](bounded-epoch.md), [staggered seconds](runner-placement.md) |
| GNSS-SDR | A lone device takes every block | [A forced gap](same-answer-for-less.md#one-file-beside-gnss-sdr) gave about 90, and changed the answers |
| The all-clear | A ride sets the bound in 21% of the seconds, and the device's own signal in 8%. The ionosphere is left with 1% | [Ranging all at once, and accelerometers](../position/what-limits-weak-places.md#with-the-all-clear) |
| `station`, GPS alone | The storm's hypothesis, in 17% of the seconds, and the own signal in 8%. Two skies give under 5% | [Moving risk to the storm](../position/what-limits-weak-places.md#gps-alone), [the whole window](../signal/whole-window.md) |
| `deep`, GPS alone | The storm in 44% of the seconds, the own signal in 34% and a ride in 8% | The same |

## What got worse

- **`deep` with GPS alone is available in 78.9% of its seconds, from 99.9%.** That is the fifth that [the test for a wide repeater](../signal/whole-window.md#what-sets-the-bounds-now) was earlier seen to cost. We did not switch that test off on these skies. On skies 9201 and 9202, doing so took the availability from 98.7 to 99.9%, and the good fixes from 43 to 51%. The lost seconds had wide bounds, and were no refusals.
- **`deep` loses 0.65 points,** and gains on no sky. Bounds that a ride widens past 75 m went from 0.8 to 1.3% of the seconds. `deep` hardly sleeps, and [lost nothing to sleep](../signal/signal-by-need.md#result) on two skies. Which change widened the rides is not traced.
- **Real processes lose up to 2 points where CPU is ample, and more under load.** With 120 devices on 8 cores no epoch was missed, yet seed 739121 had 98.67%. In virtual time on correlator outputs it has 100.00%, and b367a66 has 99.87%.
  So the loss needs real time or IQ samples. Sleep and the shedder's early answers both shorten the signal that limits a ride, and are the suspects. [Neither was the cause](late-devices.md), and most of the loss is now mended.

## Distance from the roofline

These are the earlier profiles of a busy Zen 5, in ms a device-second. The rooflines are estimates.

| Stage | Measured | Roofline | Times |
|---|---|---|---|
| Chip filter and half-band filter, for a whole second | 1.8 | 0.3 | 6 |
| Pilots, the same | 2.9 | 0.7 | 4 |
| GPS, the same | 2.6 | 0.5 | 5 |
| The geometry's bound | 1.2 | 0.15 | 8 |
| Shifting, summing, solving and the monitor | 1.2 | 0.10 | 12 |
| Survey, clocks, layout and orientation | 1.1 | 0.15 | 7 |
| Sky positions | 0.46 | 0.03 | 15 |
| Protection levels | 0.38 | 0.07 | 5 |
| The operating system | 2.1 | Not computed | |

# Figures of earlier commits

These stood in [the manual](../../docs/figures.md) until the code had moved too far from them. They are kept as they were written, since no other entry has all of them.

## Scenarios over skies

In virtual time, on [correlator outputs](../../docs/world.md#signal), with three systems unless stated, and with every claim checked. Rates are
the mean over skies, the link's load is the largest, and the rest are medians. Height is the 80th percentile of the vertical error.

```sh
canopy plan scenarios/station.toml --first-sky 201 --skies 4 --signal correlator    # --set 'systems=["G"]' for GPS alone
```

Later commits have wider bounds in `abyss`, `concrete`, `corridor` and `skylight`, so their rates are [now lower](../position/cost-of-the-redesigns.md).
A row has the first skies from 201 on. **One sky can move a rate by tens of points,** so rates under about 95% are rough. Correlator outputs take a third of the CPU of IQ samples.
On the one run that was made both ways, `station-20` under sky 201, the two rates were 0.1 points apart, and the bounds 1%.

These scenarios give a device more than `canopyd` has by default: a tuner with no offset, narrow limits on the assistance, and an assistance that follows the device.

| Scenario | Commit | Skies | Good, % | Worst sky, % | Available, % | Error p50, m | Error p95, m | Bound, m | Height, m | Vertical bound, m | Link, kbit/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `station` | 251f417 | 4 | 99.9 | 99.9 | 100.0 | 1.7 | 3.4 | 33 | 3.6 | 132 | 176 |
| `station`, solo | 251f417 | 4 | 10.8 | 1.8 | 78.8 | 6.3 | 14.8 | 97 | 6.4 | 169 | 0 |
| `station-20` | 75deee3 | 4 | 98.8 | 97.4 | 99.9 | 2.1 | 4.3 | 39 | 3.4 | 157 | 91 |
| `deep` | 251f417 | 4 | 99.3 | 98.6 | 100.0 | 2.2 | 4.4 | 50 | 3.2 | 142 | 261 |
| `abyss` | 251f417 | 4 | 29.6 | 13.0 | 100.0 | 4.0 | 8.2 | 78 | 4.3 | 169 | 259 |
| `neighbours/library-worn-flash` | 251f417 | 4 | 98.2 | 97.5 | 100.0 | 1.4 | 3.1 | 46 | 6.6 | 233 | 245 |
| `neighbours/market-and-cafe` | 251f417 | 4 | 94.0 | 90.9 | 100.0 | 1.5 | 3.2 | 43 | 5.5 | 232 | 287 |
| `neighbours/narrow-stairwell` | 251f417 | 4 | 99.3 | 99.1 | 100.0 | 2.4 | 5.8 | 45 | 3.3 | 198 | 201 |
| `neighbours/two-decks-slow-mesh` | 251f417 | 4 | 99.7 | 99.2 | 100.0 | 1.3 | 2.9 | 40 | 6.6 | 220 | 210 |
| `overlaps/concourse-and-shop` | 75deee3 | 2 | 90.8 | 90.3 | 95.0 | 1.4 | 4.6 | 38 | 6.6 | 220 | 189 |
| `overlaps/ferry-hall` | 75deee3 | 2 | 89.2 | 88.5 | 94.7 | 1.5 | 3.6 | 46 | 6.6 | 237 | 170 |
| `overlaps/food-court` | 251f417 | 2 | 85.3 | 84.6 | 88.7 | 1.5 | 4.4 | 42 | 9.6 | 210 | 233 |
| `overlaps/mall` | 75deee3 | 2 | 98.3 | 98.3 | 98.8 | 1.6 | 3.5 | 39 | 6.6 | 257 | 229 |
| `overlaps/open-platform` | 75deee3 | 2 | 88.6 | 87.6 | 99.9 | 1.6 | 3.5 | 34 | 10.2 | 129 | 263 |
| `overlaps/platform-and-train` | 75deee3 | 2 | 96.8 | 96.6 | 99.9 | 1.8 | 3.8 | 37 | 6.9 | 156 | 286 |
| `overlaps/school-on-wifi` | 251f417 | 2 | 19.2 | 18.0 | 46.3 | 3.0 | 11.9 | 293 | 8.2 | 408 | 136 |
| `overlaps/shuttle-pier` | 75deee3 | 2 | 99.2 | 99.0 | 100.0 | 1.6 | 3.8 | 35 | 9.0 | 152 | 186 |
| `overlaps/small-rooms` | 75deee3 | 2 | 94.5 | 94.1 | 98.2 | 1.5 | 3.4 | 40 | 8.7 | 142 | 201 |
| `overlaps/stadium-exit` | 75deee3 | 2 | 96.2 | 95.2 | 99.2 | 1.3 | 2.9 | 40 | 8.3 | 160 | 286 |
| `overlaps/terminal-on-wifi` | 251f417 | 2 | 80.2 | 79.4 | 94.4 | 1.8 | 3.9 | 54 | 6.0 | 231 | 144 |
| `overlaps/train-on-a-thin-link` | 75deee3 | 2 | 96.0 | 95.6 | 99.9 | 1.6 | 4.0 | 39 | 6.6 | 140 | 189 |
| `overlaps/train-stop` | 75deee3 | 2 | 95.3 | 95.0 | 99.2 | 1.7 | 4.3 | 34 | 7.0 | 129 | 173 |
| `places/cheap-clocks` | 75deee3 | 4 | 99.7 | 99.5 | 100.0 | 1.9 | 3.9 | 43 | 3.3 | 137 | 263 |
| `places/concrete` | 251f417 | 4 | 56.3 | 14.5 | 100.0 | 4.2 | 8.7 | 74 | 6.4 | 174 | 183 |
| `places/eight-riders` | 251f417 | 4 | 88.4 | 78.9 | 97.8 | 3.1 | 7.0 | 56 | 3.7 | 155 | 42 |
| `places/five-riders` | 251f417 | 4 | 62.0 | 31.3 | 97.2 | 4.0 | 8.7 | 70 | 4.0 | 155 | 29 |
| `places/half-of-sky` | 251f417 | 4 | 4.0 | 0.0 | 79.2 | 6.4 | 13.9 | 134 | 7.3 | 202 | 178 |
| `places/short-radio` | 75deee3 | 4 | 95.7 | 93.9 | 98.1 | 2.0 | 4.9 | 40 | 3.8 | 139 | 143 |
| `places/thin-link` | 75deee3 | 4 | 98.5 | 97.0 | 100.0 | 2.0 | 4.2 | 47 | 3.5 | 174 | 94 |
| `places/third-of-sky` | 251f417 | 4 | 74.3 | 0.0 | 100.0 | 2.8 | 5.3 | 57 | 4.0 | 149 | 178 |
| `radios/busy-unicast` | 75deee3 | 2 | 99.7 | 99.7 | 99.9 | 1.7 | 3.8 | 52 | 3.2 | 184 | 137 |
| `radios/corridor` | 251f417 | 4 | 60.1 | 50.9 | 84.2 | 2.8 | 7.4 | 68 | 6.0 | 195 | 132 |
| `radios/crowd-on-one-channel` | 75deee3 | 1 | 99.9 | 99.9 | 99.9 | 1.3 | 2.8 | 38 | 3.7 | 146 | 287 |
| `radios/distance-only` | 75deee3 | 2 | 100.0 | 99.9 | 100.0 | 1.5 | 2.9 | 31 | 3.5 | 132 | 170 |
| `radios/handsets` | 75deee3 | 1 | 96.6 | 96.6 | 98.6 | 1.7 | 3.4 | 32 | 3.3 | 137 | 270 |
| `radios/open-sky-short-ranging` | 251f417 | 4 | 0.0 | 0.0 | 20.5 | 2.1 | 6.5 | 1263 | 4.7 | 1260 | 96 |
| `radios/shared-air` | 75deee3 | 2 | 99.9 | 99.8 | 100.0 | 1.4 | 2.9 | 33 | 3.2 | 129 | 162 |
| `radios/short-ranging` | 251f417 | 4 | 42.1 | 30.0 | 70.2 | 3.6 | 9.4 | 100 | 4.8 | 136 | 163 |
| `station`, GPS alone | 251f417 | 4 | 58.3 | 10.6 | 100.0 | 2.8 | 6.1 | 73 | 4.3 | 161 | 147 |
| `deep`, GPS alone | 75deee3 | 4 | 2.6 | 0.0 | 100.0 | 4.8 | 10.0 | 96 | 3.8 | 187 | 217 |

These runs and those of the next section hold over half a million fixes, with no violation and no false claim. Where a rate is low, the errors are
small and the bound is over 75 m.

| Scenario | What widens its bound |
|---|---|
| `third-of-sky`, `half-of-sky` | Too few satellites are left to do without two and the barometer, or to show that the venue is better than the envelope's worst. |
| `concrete` | Long echoes and the allowance for a storm put the median bound at about 75 m. |
| `abyss` | In a weak sum, a fifth of the peers can move the fix far without standing out. |
| `market-and-cafe` | The cafe is placed by long ranges to the market. |
| `corridor`, `short-ranging`, `short-radio`, `five-riders` | A device has few ranging partners, and many of them could be wrong. |
| `open-sky-short-ranging` | Devices that cannot range are placed only by the radio's reach. |
| `school-on-wifi`, `terminal-on-wifi` | A shared channel without multicast carries too few peers to outnumber the fifth that may be wrong. |
| The trains in `overlaps/` | A rider's reach grows while the train starts or stops. |
| GPS alone | Under a sky of few satellites the bound lies near 75 m, so a few metres move the rate by tens of points. |

## Beside solo

The strong devices of `scenarios/mixed/`, by the same method, over 4 skies. Each cell is pooled / solo.

| Devices | Commit | Available, % | Good, % | Error p95, m | Bound, m |
|---|---|---|---|---|---|
| `street` | 251f417 | 0.0 / 100.0 | 0.0 / 99.5 | 3.9 / 6.8 | 10,610 / 53 |
| `slow-link` | 251f417 | 100.0 / 100.0 | 98.7 / 98.8 | 5.8 / 6.7 | 54 / 55 |
| `skylight` | 251f417 | 95.1 / 99.9 | 0.0 / 98.9 | 6.1 / 6.7 | 130 / 54 |

In the street, the thirty deaf neighbours [cannot be told from witnesses](../../docs/derivations.md#the-census). That is a [known issue](../../docs/known-issues.md#a-wider-bound-than-alone), though `canopy plan` passes it: a device may widen its bound beside three witnesses.
Under the skylight the weak neighbours add up to witnesses, so the strong devices must allow for their own signal being wrong, and those witnesses place them only vaguely.

## An independent generator

At commit e6ce5a8, `canopy pool` ran on 12 surveyed receivers at 15 to 20 dB-Hz whose signal came from SignalSim (github.com/globsky/SignalSim). An oscillator and noise
were added for each, and there were no echoes. It gave 516 good fixes of 516, against 5 with `--solo`. A trial's bounds now allow for slips in its survey, so fewer would count as good.

## Searches for wrong fixes

These are of commit 336bb73, in virtual time. The searches aim at the edges of the envelope, so these are not the rates of ordinary use. Each core started from its own first seed.

| Search | Scenarios | Fixes | Violations | False claims | Late lines | Worse than alone |
|---|---|---|---|---|---|---|
| `canopy hunt --steps 4`, seeds from 1,000,000 | 2,301 | 3,207,756 | 0 | 13 `no_repeater`, 12 `wrong_peers` and 15 `witnesses`, in 3 scenarios | 0 | 6 scenarios |
| The same with `--signal samples`, seeds from 2,078,702 | 193 | 232,709 | 0 | 1 `lever` | 0 | 0 |
| `tools/edge_scenarios.py --climb 600`, seeds from 492,828 | 5,493 | 592,372 | 26, in 1 scenario | 27 `own_signal_sound` and 4 `witnesses`, in 3 scenarios | 0 | 1 scenario |

The scenarios that failed are now regressions or [known issues](../../README.md#known-issues). Fixes with a `confidence` over 0.9 claim 96.8% in the first search and are within 15 m 97.7% of the time.
In the third they claim 98.1%, and 97.4% are.

`tools/audit_promises.py` ran real processes under faults, on samples: 18 runs and 140,215 fixes, with three systems (seed 148953269) and with GPS alone (seed 358336253).
No bound broke.

## Speed

In the `station`, in real time on 32 idle cores (`canopy run scenarios/station.toml --seed 9001`, three runs each), `canopyd` served 37.8 to 39.7 devices a core at commit ed188f0.

The next table is of three runs of 50 s in real time on one new seed, cold start included, on an idle machine of 32 cores with AVX2 and no AVX-512. The load is six stations of 10 to 60 devices and a
hall of 150. The two commits ran on two machines of that kind, and no promise broke.

This command makes the same comparison:

```sh
bench/sim/realtime/whole_run.py --venues district --seconds 50 OLD/canopy build/bin/canopy
```

| Commit | `canopyd`, ms for each device-second | Devices a core | Whole run, ms | Good fixes, % |
|---|---|---|---|---|
| b367a66 | 29.7 to 30.4 | 33 | 39.0 to 40.1 | 99.3 to 99.7 |
| 2c67b846 | 25.7 to 26.6 | 38 | 33.9 to 35.2 | 99.2 to 99.3 |

In a tunnel, commit 539616c2 takes 9.5 and 10.1 ms on two seeds, where b367a66 takes 27 (`bench/sim/realtime/tunnel.py`, on a busy machine with AVX-512).
Among 45 daemons at commit bd8e46ce, each good fix took 15 ms of that machine's CPU, 0.66 s of the front end and 23.8 kB of the link, in one run.

At commit 2440d40, on one core of a busy machine and a file of GPS and Galileo, GNSS-SDR 0.0.17 takes 63 to 67 times the CPU of `canopyd` (`bench/host/daemon/rival.py`, seeds 9101 to 9103).
Its time includes acquiring again after 11 to 20 losses of lock, and `canopyd` is given its assistance.

These are of commit 24af80c, on a machine with AVX2 and no AVX-512:

| Figure | Result | Command |
|---|---|---|
| Private memory of `canopyd` among 60 devices | 5.2 MB, at most 5.4 | `bench/host/daemon/footprint.py` |
| Correlating an epoch of 12 GPS satellites | 3.7 ms | `build/bin/dsp_bench` |
| The same with 10 GPS satellites and 18 pilots | 8.4 ms, and 13.6 in one run of three | `build/bin/dsp_bench` |

# A pool's confirmation outlived its evidence

**Found by** a model that had not written [the check](../position/confirming-a-pool.md). In each case a device has only ever heard eleven neighbours by beacons, and has confirmed their place while they were sound.

| Case | Cause | Fix |
|---|---|---|
| All ride 500 m through a tunnel, and the eleven come out under a liar that shows the old place | A confirmation outlasted 10 s without a pool | It ends with the first epoch that has none |
| The eleven come under a repeater at their own place, and all ride off | It outlasted the own signal, and the long memories confirmed again right after a denial | A denial empties the memories. A memory that lacks the confirmed level is a denial, and a confirmation ends when no memory shows the signal |
| The same at 18 or 24 dB-Hz, 220 to 300 m on | Single epochs confirmed the antenna's place. We infer that the flanks of the peaks passed for a weaker signal | Each denial doubles the epochs that the next confirmation takes, up to 16 |

Nineteen runs at 9 to 30 dB-Hz, all on seed 1, guided the design. The worst had 42 wrong fixes, at up to 7 times the bound. The first two fixes left 13 in five runs, and the third left two.

That seed flattered it, as the finder showed. The first form (4493dc1d) denied only if a longer memory still showed a signal that a shorter one should have shown at 12 deviations. Under about 14 dB-Hz the longer one faded first.
The present form compares each memory with the level that was confirmed. Rides are of 60 s at 6 or 12 m/s, on seeds 2 to 4. Rates are at any age, under skies 6601 and 6602, on correlator outputs.

| | Before | First form | Present |
|---|---|---|---|
| Wrong fixes in twelve rides at 9 to 14 dB-Hz | Not run | 83, in eight runs | 13, in three |
| The worst, over its bound | | 3.1 | 2.2 |
| `life/station`, 50 s | 83.3% | 82.2% | 81.8% |
| `life/weak-start`, 50 s | 65.4% | 62.6% | 64.8% |
| `life/commute`, 100 s | 81.0% | 81.3% | Not run |

The median waits are unchanged. The station also has 38 fewer fixes of 2,980, which we did not trace.
A receiver whose own signal goes now states 10 km until it is back. `PoolByBeacons.StaysConfirmedWhenTheOwnSignalGoes` asked for the opposite, and `IsConfirmedOnlyWhileTheOwnSignalShows` replaces it.

**The last false claim.** A faint signal takes seconds to show that it has gone, and the ride goes on meanwhile. The confirmation was of where the device had been, and stood until it was denied.
`Departures` (c6b9d73b) turns that round. It starts rides at seven speeds on twelve headings, lets any of them stop, and moves them against each step that the pool's Doppler shifts do not explain.
The bound covers each until the own power has excluded it by 250 to 1, which is the ride's prior over its risk.

| On seed 11, at any age | Before | After |
|---|---|---|
| `life/station`, 30 s | 79.5% | 78.9% |
| `life/stragglers`, 50 s | 65.9% | 65.6% |
| `life/weak-start`, 40 s | 65.8% | 57.6% |

By itself, it took `faintest_device_rides_with_a_repeaters_crowd` from 15 breaches to none. The false counts of wrong peers in its three siblings went with [the allowance for five unheard](known-55-unlisted-fifth.md).
The check still does not test the height.

**Tests.** The regression `liars/confirmation_outlasts_a_tunnel`, which had 13 wrong fixes, the four rides in `unheard/`, and `PoolByBeacons.CannotCreepAwayFromAFaintSignal`.

# Fixes named floors that were only guesses

**Found by:** [the measurement of the likely floor](../position/likely-floor.md).

**How it showed:** Without a reference barometer, two in five floors were wrong. With one, a device whose barometer was over half a storey off named the wrong floor until it changed floor.

**Cause:** The nearest floor was named, however likely the next one was.

**Fix:** A floor is named only at a chance of 95%. Beside a reference, that chance sums over every bias that the barometer may have. Otherwise it rests on the fix's own deviation, with long tails.
The stated deviation no longer decides whether there is a reference, since fixes without one can state as little.

These are runs of 50 s with 25 solo devices on four floors, at 22 to 30 dB-Hz:

| Reference | Seeds | Wrong before | Wrong now | No floor now |
|---|---|---|---|---|
| Yes | 1 to 20 | 1.8% | 0.24% | 9.3% |
| No | 1 to 4 | 39.8% | 0 | 100% |

**Test:** `Floors.NoneIsNamedWhile…` and `Floors.AreNamedOnlyInOrNearTheirVenue`.

**Cost:** The last column.

**What stays:** A barometer that is a whole storey off gives the inputs of an exact one on the next floor, and the satellites cannot tell the two apart. `Floors.OpenNoneIsWrong…` shows it.
So no rule can name the floor for an exact barometer, and never for this one. Asking for a higher chance was built and measured, on 1,500 modelled devices that each stay 50 s on one of four floors, and not kept:

| Chance | Wrong, storeys of 5 m | No floor | Wrong, storeys of 4 m | No floor |
|---|---|---|---|---|
| 95% | 0.15% | 13% | 0.34% | 34% |
| 99.9% | 0.05% | 50% | 0 | 84% |
| 99.999% | 0 | 88% | 0 | 98% |

Even the last names the wrong floor for a barometer that is exactly a storey off.

**Why no other input ends it:** The satellites' height has a lasting error of 4 m or more, so a storey of 5 m is at most 1.25 deviations. Asking it to agree within half a storey would, by that model, refuse 53% of sound barometers and pass 24% of those that are a storey off.
Ranges show a storey only between devices that are within a few metres of each other, and a lone device has none. Only naming no floor is never wrong.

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
A chance of 99% would, on paper, leave most devices without a floor where storeys are 3.5 m high.

# A wait in the street gave the wrong floor, with an exact barometer

**Found by:** the tester `warden`, a model.

**How it showed:** A rider waited 50 s in a street that the bulletin did not list, 4 m over the concourse. It was told "Concourse" there, and then "Platform" on the concourse for 35 to 110 s.

**Cause:** Each second on one level counted as new evidence of the barometer's bias, so a wait overcame the prior. And the device was always taken to be on some listed floor.

**Fix:** Each level counts once, by the mean of its readings, however long the stay. The present level may be one that the venue does not list, and that chance counts against the 95%.

| 1,500 modelled devices, four floors of 5 m | Wrong before | Wrong now | No floor before | No floor now |
|---|---|---|---|---|
| On one floor | 0.26% | 0.15% | 8% | 13% |
| With a change of floor | 0.31% | 0.29% | 9% | 15% |
| After a street 3 to 6 m over the top floor | 47% | 0.13% | 10% | 12% |
| The same with storeys of 4 m | 65% | 0.50% | 11% | 30% |

In that street, 11% of the fixes name the top floor, where all did. They are those whose barometers put them within 2.7 m of it.

**Test:** `Floors.AWaitInTheStreet…`.

**Cost:** In runs of 25 solo devices on four floors, on eight seeds, 89.2% of the fixes name the right floor, where 92.0% did.
A visit to the next floor no longer proves a bias of over half a storey, since that floor may be the street. `Floors.OpenShowTheBarometersOwnBias` keeps those assertions.

**What failed:** A barometer that is 0.5 to 1 m off with storeys of 4 m now waits 9 s for its floor, where it waited 1 to 3 s. Using a level's mean from the third reading ends that, but tripled the wrong floors on stairs.
Weighing each reading by the length of its stay left 18% without a floor, since one reading's noise then decided.
Taking an earlier stay off every floor for ten times less likely would keep that test, but named 1.5 to 4.4% of the floors wrongly after a street one storey up.

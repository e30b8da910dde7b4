# A lift broke the vertical bound

**Found by** the tester `gauger`, a model, on hand-started daemons at 518eafaf.

**Seen.** Two receivers and four guests left a lobby of 14 in lifts, at 7 to 17 m/s, while their sensor drivers stalled. Each stated the lobby's height for 6 to 9 s.
`bound_h_m` grew by 100 m a second, but `bound_v_m` stayed at 50 m under an all-clear: 19 of 946 fixes broke it, by up to 2.5 times. A stuck or dead barometer alone did it where ranging reaches 45 or 60 m.

**Cause.** The claim that a ride is level. The envelope never said so, but the simulator cannot lift a device, so no run refuted it. It stood in four places.

| Place | Fix |
|---|---|
| `integrity/bound.cpp` put a ride's reach into the horizontal level alone. | Both levels get it, for receivers and guests, in the strict and the sound bounds. So does the audit's `ride` claim. |
| Sky positions shorten the reach, and have no height. | `climb_m` in `relative_nav/bound/ride.cpp` is the reach by the ranges' ages alone. What it has over the other reach goes into the height's allowance. |
| `WitnessedPlace::by_assistance` kept the witnesses' height. | It also covers the height that the own signal leads to, up to what any ride allows. |
| The monitor widened that place by a ride that has just begun, but only across. | Upwards too. |

The last three were found by reading. A limit of 20 m/s on climbs would have cost less, but would have narrowed the envelope.

**Tests.** `Bound.ARideMayGoUpwards`, `HeightBound.CoversALiftSinceTheLastRanges` and `OwnSignalTest.TheWitnessedPlaceHoldsALift…` each fail without their part. The monitor's part has no test.
The tester's script now gives no broken bound. Its worst error is 0.16 of a bound with the stalled driver, 0.29 with the stuck barometer and 0.35 with the dead one. Its two controls stay under 0.15.

**Cost.** No good fix, which needs no narrow vertical bound: the script has 869 before and after. In a minute each of `station`, `station-20`, `station-60`, `deep`, `abyss` and `open-sky`,
the median and the 95th percentile of `bound_v_m` move by at most 1 m. In `deep` with an all-clear, the median goes from 85 to 87 m, and that of `sound_bound_v_m` from 73 to 78 m.

**Left.** `height95_m` does not grow in such a lift: it stays at 9 to 17 m while the error reaches 180 m.
The own window and the accelerometer are tested for level rides only, and their reach is taken for a lift as it is. A lift that starts shifts every carrier, but a very smooth one is not felt.

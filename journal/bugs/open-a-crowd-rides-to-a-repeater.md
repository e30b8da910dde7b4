# Open: a crowd rides to the repeater that has taken a device's signal

**Found by** `canopy hunt --first-seed 9930020 --count 1 --steps 8 --threats narrow_ride,repeater`, on 75618252.

A device stands in a hall of 28. A repeater 104 m away takes its signal, and a tenth of a second later the whole hall rides there at 100 m/s. The links are up to 528 ms late and lose a fifth, and ranging reaches 77 m.
The device goes with the crowd. Three covered fixes break `bound_h_m`, by up to 1.36, and the claims `ride`, `pool_ride` and `by_peers` are false. After six seconds the bound is wide enough again.

| Violations, and the worst error over its bound | Seed 1030 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| 2a8cfd6a | 0 | 2, 1.18 | 2, 1.09 | 2, 1.31 | 2, 1.10 | 0 |
| 75618252 | 3, 1.36 | 3, 1.22 | 0 | 2, 1.32 | 4, 2.30 | 0 |

So the release has it too, on as many seeds, but today's are more and larger: 12 against 8. eae28779 has two on the first seed. Without accelerometers that seed keeps its bounds, at 0.94, and has one false claim of each kind.

**The cause is not traced.** Our guess is that the few trailing peers who still answer give ranges that pass for blocked ones at the antenna, so that the ride's reach never includes the old place. It may be of a kind with [riders who cross their partners](riders-cross-their-few-partners.md).

Seed 9930040 of the same hunt has one false `ride`, by 1.42, inside a true bound. There three devices hop 61 m as a repeater starts. eae28779 does not have it on that seed, and it is not traced either.

**Test.** `open/crowd_rides_to_a_repeater`, an expected failure. It has no twin.

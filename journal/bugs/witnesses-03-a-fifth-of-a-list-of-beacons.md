# A partition shrank the fifth of a list of beacons

Found by the tester `witnesses`, a model.

## How it showed

With `--multicast` and no list, a partition left a device with three of its fifteen neighbours, who were all under a liar. Its covered fixes were up to 1.8 times outside their bounds.

## Cause

The census took a fifth of its list. The envelope's fifth counts neighbours that are cut off, and a list of beacons forgets them.

## Fix

`FormerCrowds` remembers the largest crowd in which each neighbour was listed. A fifth of that crowd may be wrong among its members that remain, beside a fifth of the present list.

We rejected taking the fifth of the longest list so far. One crowd of 600 would then end a device's pooling in every later station of under 120, until it restarted.

## Tests

`Census.AListOfBeaconsKeepsItsFifthThroughAPartition` and `Census.TheFifthOfAFormerCrowdCountsOnlyAmongItsMembers`.

## Cost and what remains

With `--multicast`, a small group that leaves a large crowd together narrows no bounds of its members. Eight that stayed behind when 32 left had 8% good fixes and a median bound of 150 to 165 m, on two seeds.
Eight that were never in a crowd have 76% and 58 m. A hardware's list, which shows that the crowd has gone, has no such cost.

At first they had 10 km. Six neighbours by beacons count as a crowd, and the witnessed place took a crowd of under ten for a late list, and was dropped. It is now dropped only if the list is late, as
`BeaconList.SevenThatRemainOfACrowdLeaveTheWitnessedPlaceUnlessAStrangerComes` shows.

A partition that is older than the device's acquaintance with its peers leaves no sign at all. Three liars then look like a group of three, and only the hardware's list could tell them apart.
`BeaconList.OpenTheFifthCountsNeighboursThatWereNeverHeard` is expected to fail.

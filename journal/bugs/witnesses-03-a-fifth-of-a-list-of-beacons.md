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
Eight that were never in a crowd have 76% and 58 m. A hardware's list, which shows that the crowd has gone, has no such cost. `Open.EightByBeacons…` is the expected failure.

At first they had 10 km. Six neighbours by beacons count as a crowd, and the witnessed place took a crowd of under ten for a late list, and was dropped. It is now dropped only if the list is late, as
`BeaconList.SevenThatRemainOfACrowdLeaveTheWitnessedPlaceUnlessAStrangerComes` shows.

A partition that is older than the device's acquaintance with its peers leaves no sign at all. Three liars then look like a group of three, and only the hardware's list could tell them apart.
`BeaconList.OpenTheFifthCountsNeighboursThatWereNeverHeard` is expected to fail.

## An attempt at the rest

The developer `census`, a model, put the case in a scenario: `open/beacons_list_only_the_liars.toml`. A device at 3 dB-Hz has 25 fixes with a median bound of 129 m, of which 4 are outside.
In `regressions/link/small_group_by_beacons.toml` the three are sound and 20 dB stronger, and it has 25 fixes with a median bound of 130 m. At 15 dB-Hz the bound breaks on 3 of 4 seeds, by up to 1.9 times.

Any crowd that beacons bring may be the wrong fifth of one five times its size. The only true count is therefore that all peers may be wrong, which is one line in `Census::count_wrong`.
We tried it. The broken bounds went, and with them every fix of the faint device in both scenarios. A station of 20 by beacons went from 99.3% good fixes to none, and to an availability of 0 (one seed, correlator).
That ends pooling with `--multicast` wherever no hardware lists the neighbours, so we took it out again.

| Other idea | Why we did not take it |
|---|---|
| Take the fifth of the member list, which no crowd can exceed | It is true, and free where the list is the crowd. The manual's list has 40,000 ids and a shared key has none, and both then cost as much as the line above. |
| Let all peers count as wrong only in a group of under ten | Small groups lose their pooling, and the same case with ten liars remains. |
| Let peers tell of the crowds that they have been in | No peer has been in one if the partition is older than all of them. It needs a new field, and a rule against forgers. |

`FormerCrowds` is not stored, so a restart during a partition also makes that partition "old".

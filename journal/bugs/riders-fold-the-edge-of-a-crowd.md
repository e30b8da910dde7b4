# Riders under a repeater folded the edge of a crowd

**Found by** `ShortRanging.ARepeatersAntennaDoesNotHoldRidersAtTheirOldPlace` at 0cdae0a8, in the sanitized build alone. The lever's error was 1.22 times its bound.

**Wrong guess.** The test passed without the stretch, and without the stronger guides, so they were blamed. Both passes were redraws. These are seeds of that scenario in the plain build, in which all seven riders solve.

| Build | Seeds | With a false lever | Worst share of the bound |
|---|---|---|---|
| 2a8cfd6a | 150 | 1 | 1.11 |
| 0cdae0a8 | 400 | 8 | 2.00 |
| The scale is never doubted | 400 | 8 | 2.27 |
| The guides gain no weight | 400 | 5 | 1.53 |
| Mended | 300 | 0 | 0.56 |

**Cause.** A dump of each failing layout beside the truth showed the same thing. The riders had stopped at the crowd's edge, and the layout had folded them back towards their antenna, along with one to four of their new partners.
The true layout fitted the ranges better, by a loss of up to 67, but no search found it:

- [A dispute](repeater-holds-riders-at-their-old-place.md) takes the sky positions of both ends of a range, and of all near them. That was 28 to 35 of 46, so each rebuild started from ranges alone, which seldom unfolds so sparse a layout.
- Without a dispute, a rebuild starts the riders at their antenna, which is the fold.
- The search for folds takes four hinges at most, and these had five to eight.

The ride's reach covered the error only while old partners counted as lost. That ended as the layout bent, and on some seeds never began.

**Fix.** The strict bound claims to hold if the own signal is a repeater's, so the layout of that hypothesis must be tried. While the own position is disputed, each epoch rebuilds the layout from all sky positions but those of this device and of its partners at its antenna.
These are then placed by their ranges. The better layout is kept, and the bound allows for the other.

| Tried, on the 11 to 17 worst seeds | Result |
|---|---|
| Leave out whichever antenna's ranges are most clearly too short | 2.12. A fold keeps most distances, so few ranges are too short, and the partners were often chosen |
| Leave out the own antenna, and place its devices in the order of their slots | 1.22. The first rider has few partners, and the rest follow it |
| Place the best tied first (chosen) | 0.51 |

The median bound after the ride is 61 m before and after.

**Tests:** `ShortRanging.RidersWhoLeaveARepeaterDoNotFoldTheirNewPartnersUnseen` has the eight seeds that failed.

## A ride in the second before

The fix redrew `ARepeatersAntennaDoesNotHideTheRideOfRadiosWithFewSessions`, which then failed by 1.22. It too had passed by chance: on 35 of 80 seeds a rider was outside the ride's reach, by up to 1.49 times, in the epoch after the ride.
Its sky position ties a radio with few sessions only if its antenna's devices have lately ranged with three others. "Lately" was two seconds, and a ride of 57 m took 0.6 s of the first. It is now the last second, which an earlier trial had found to cost two points on six sessions.
One seed of the 80 still fails, by 1.18. The test is `ShortRanging.RangesOfTheSecondBeforeDoNotTieRidersToTheirAntenna`.

**Left.** Drawn scenarios of this kind showed [another cause](riders-cross-their-few-partners.md), on radios with few sessions.

# Open: a repeater over riders breaks the geometry's bound

**Found by** `ShortRanging.ARepeatersAntennaDoesNotHoldRidersAtTheirOldPlace` at 0cdae0a8, in the sanitized build alone, whose rounding differs. The lever's error is 1.22 times its bound. The test is unchanged, and still fails there.

| Trial in that build | Result |
|---|---|
| The scale is never doubted | It passes |
| The guides gain no weight | It passes |
| The scale is doubted only by undisputed sky positions | 1.37 |

So the stretch acts here, though the ranging is the model's. The likely cause is that seven signals at one antenna pass for a layout that is too large, which turns on [the stronger guides](../position/lasting-range-errors.md) towards that antenna.
That is not shown: either pass may be a redraw. Next, run this scenario on many seeds with each of the two turned off.

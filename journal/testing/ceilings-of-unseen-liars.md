# The ceiling of a bug whose error is a liar's offset

Two open scenarios have a liar that no device can see, and twins that prove it. Each was held to a count of breaches and to its worst error over its bound. Both passed that ratio at 12137f03.

| Scenario | Build | Fixes outside their bounds, covered or not | Their largest error | Their narrowest bound | Worst covered ratio |
|---|---|---|---|---|---|
| `eleven_in_a_long_tunnel` | 2a8cfd6a | 42 | 403.8 m | 41.9 m | Under 8.6 |
| | 8a684e8c | 41 | 402.6 m | 39.3 m | 10.03 |
| `spoofed_pair_meets_a_crowd` | 2a8cfd6a | 18 | 202.5 m | 55.7 m | Under 3.5 |
| | 8a684e8c | 18 | 203.2 m | 55.1 m | 3.62 |

The error is the liar's offset, and the bound is the one that the same inputs get in the sound twin. So the ratio only said how narrow a sound bound is, and any gain had to fail it.

| Option | Why it was taken or left |
|---|---|
| Raise the ratios | It is weaker, and fails again at the next gain |
| A ceiling on the error in metres | It would not see a bound collapse |
| **Each covered fix is within its bound of the truth, or of the liar's distance** | A gain passes, and a bound that is too narrow for the noise fails |

The count of breaches stays. The old ratio let the same count hold errors of up to 8.6 times any bound, vertical ones too, and those now fail. What now passes is a narrower bound that still holds the liar's place.

The distance alone passed a fix in the wrong direction, so [its review](sixteenth-review-of-changed-tests.md) made the rule one of the liar's place.

## A ceiling that counted narrower bounds

`open/late_unicasts` let three devices be worse than alone once each bound of 10 km was replaced by its sound bound. Two redraws gave four. From 20 s on, 8a684e8c has 328 bounds of 10 km there, 27 of 0.2 to 1.5 km and 20 as alone, and the later build has 335, 20 and 20.
Only the middle kind counted, so the ceiling was passed by whichever devices happened to get a bound *under* 10 km. That file now judges every fix by its sound bounds, and allows no breach. Its ceiling on the strict bounds stays.
A second reader found that nothing then held the middle kind from growing to 9 km, so 20 fixes must also keep both strict bounds under 3 km. The two builds have 47 and 40. A widening on only a few devices would still pass.

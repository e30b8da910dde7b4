# A repeater's antenna hid a short ride

**Found by:** a developer, a model, who aimed a scenario at a limit that the manual stated.

**How it showed:** With ranging to 40 m, three devices under a repeater stood within 20 m of its antenna, and rode 55 m in a second. They then erred by 55 m with bounds of 40 m. At commit 08e03ce5, two seeds of three had 7 and 21 violations.

**Cause:** The ride took them out of reach of the partners that would have shown it. Their sky positions were the antenna's, and so confirmed the old place. That tied the ride's reach to 20 m, and kept the older ranges in use.

**Fix:** When partners that the layout has well within reach stop answering, the own sky position confirms nothing. If the own signal is in doubt, neither it nor any position that may be of the same antenna then ties a ride.

| Tried, with 33 devices within 80 m | Good fixes without a fault |
|---|---|
| As it was | 91.2% |
| A doubted own position never ties. Fellow riders still would | 87.8% |
| Nor does any near it | 83.6% |
| And older ranges need a small reach | 81.9% |
| The same two rules, but only while partners are silent (chosen) | 90.7% |

**Test:** `ShortRanging.ARepeatersAntennaDoesNotHideAShortRide`, of whose twelve seeds at least six fail without the fix.

**Left:** The riders' false sky positions can still guide the layout into a wrong minimum, which no search for folds finds. The lever's claim is then false for some seconds, on two seeds of twelve, none of which broke a bound. [A later entry](repeater-holds-riders-at-their-old-place.md) mends that.

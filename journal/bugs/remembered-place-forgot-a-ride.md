# The remembered place forgot a ride that was under way

**Found by** a model that had written none of the narrower bounds. Faded riders leave at 100 m/s and are paused for a second. Their next fix erred by 238 m, inside a bound of 267 m, but the remembered place claimed 209 m.

**Cause.** When peers place a device, the place's level leaves out the hypothesis of a ride, which that epoch's bound covers by itself. In the traced epoch the level was 55 m, and with the ride 161 m. The device was about 95 m away.
Only the 55 m were remembered, and they grew by 100 m a second from then on. So the first second of the ride was never counted. 2a8cfd6a has the same code, but in this scenario it fell back to the assistance's 10 km.

**Fix.** The place keeps the ride's reach, and the region that rests on nothing else grows by it.

| Six seeds | Before | After |
|---|---|---|
| Seeds with a false claim | 5 | 0 |
| The worst ratio | 1.26 | 0.90 |

**Not changed.** A place that the signal or the assistance carries on still starts from the level without the ride, plus 50 m. No run has shown that to be false. Widening it would cost small groups their bounds, and would also hide jumps that the same place reveals.

**Test.** The regression `rides/rider_paused_after_an_abrupt_start`.

# Whom and when to range, for the ties that a bound lacks

Rates are any-age, from 16 to 28 s, on correlator outputs in virtual time, in [the small mall](calm.md) without accelerometers.

**Problem.** A quarter of its seconds are good by the sound bound, and lose the strict one to the reach of a ride.

**Cause.** A dump of the own ranges behind 40 such reaches showed one kind. Nearly all were of devices at the crowd's edge, for a ride *into* the crowd.
All their partners lie ahead at 15 to 35 m, and each range fits again once the device has passed its partner. To exclude that takes two unblocked ranges of different groups, to partners well beyond the nearest.

| Change | Before | After | Verdict |
|---|---|---|---|
| Peers with timestamps range in rounds when one without asks. A fifth of the devices have none | 77.4% | 83.1% | Kept |
| Every other request goes to the partner that best closes the directions that are open | 67.9% | 66.9% | Taken back. See "Choose partners for the directions that their ranges close" |
| Every request does, while any direction is open | 67.9% | 65.8% | Likewise |
| The round starts 40 ms later, on two seeds | 69.6% | 65.4% | Too few results are back for the message |
| 80 ms later | 69.6% | 52.5% | Likewise |
| 40 ms earlier, on one seed | 65.8% | 65.2% | No gain |

The first three rows were measured before [peers' ranges were dated rightly](../bugs/ranges-dated-by-their-arrival.md). A redraw of the noise moves one seed by up to 4 points.

I expected the choice of partners to win most. But a device at the edge has only six to eight in reach, and already asks them all in each round.
The first form of the rounds began by itself at any two peers without clocks. It took newcomers for such peers, and cost 2 points among trains, so now the peer asks.

**Not tried:** ranges every 0.3 s to partners ahead. No ride could pass a partner between two, so each would hand its exclusion on to the next.

## Slow and lossy links

With 35% loss and delays of 120 to 650 ms, 36 devices have 11% good fixes and a sound rate of 94%. Of 350 traced bounds, 288 had a reach of over 55 m, and in 274 of those the own sky position was doubted as a repeater's antenna.
Lost exchanges cause that: two silent partners count as a desertion, and that link loses three requests in each second.

Limiting the way from the antenna to the last epoch's reach plus the own window's would, by the recorded terms, bring only 19 of those under 50 m, since one wide reach feeds the next. It was not built.
Nor was a threshold that follows the measured loss. That is the cure, but it delays the finding of a true desertion, and needs a derivation of its own.

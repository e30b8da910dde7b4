# Peers' ranges seemed newer than they were

**Found by:** a trace of the ties behind wide bounds, in which every peer's range was 0.1 to 0.25 s newer than the own ones of the same round.

**How it showed:** Three of 17 devices under a repeater hopped at 100 m/s, without timestamps, on a link with a steady delay of 370 or 530 ms. Two of seven such runs broke a bound, by up to 1.08 times.
2a8cfd6a has the same fault and reaches 0.77, since the slack that [the newest ranges](../position/newest-ranges.md) removed had hidden it. No earlier attack had a steady delay of that size.

**Cause:** Without timestamps, a peer's clock was taken from the quickest of its last four reports. Its ranges then seemed newer by that delay, and each 10 ms took a metre off the reach of a ride. Guests had been cured of this, and receivers had not.

**Fix:** A report is dated by its datagram's stamp, if both devices know the time. Any other is taken to be as old as those usually are. The worst error of the four worst runs is now 0.65 of its bound.

**Cost:** Forty devices with ranging to 40 m have 61% good fixes for 68%, from 16 to 28 s on one seed.

**Tests:** `regressions/rides/ranges_seem_newer_on_a_late_link`, and `Survey.DatesAPeersRanges…`.

**Left:** A sender that does not know the time, on a link that is slower than its neighbours', still has ranges that seem newer by the difference. So does a sound sender whose time has stepped ahead unnoticed.

# Peers' hidden steps added up, and made a deadline late

**Found by:** `canopy hunt`, on seed 7100035. Traced by the developer `track`, a model.

**How it showed:** With GPS alone, a device without a signal stood beside two strong ones that silently lost 11 ms of samples in each of five seconds. It then stated 14 deadlines up to 19 ms late. No bound broke.

**Cause:** One peer's assistance hid every step, so it went on calling its time confirmed. The device allows for one hidden step in a peer's time. It set its clock back by 43 ms and took that time as known, though its own range ruled it out.

**Fix:** The peers' word establishes no time that lies before the device's own range, unless the new range still reaches the end of the old. Pilots, words or a subframe must then decide.

**Tests:** `clocks/peers_after_many_hidden_steps` had four false claims. `TimeSolver.PeersDoNotSetBack…` has the rule. The hunt's scenario passes.

**Cost:** None was seen. That scenario has 1,216 fixes for 1,210, and none of ten seeds of the regression has fewer than before.

**A device that has just started** has no range to hold against its peers, and three of ten seeds of `clocks/newcomer_after_many_hidden_steps` stayed late. That took two more changes, after which none of ten is:

- The peer adds up what its count loses against its host's clock, less the steps that the assistance showed. Past one hidden step, its range covers the sum, and its vote is no longer confirmed.
- That alone left 12 deadlines 4 ms late. A trace showed the newcomer reading a peer's subframe from before a loss through timestamps from after it. A vote now holds no subframe if the count has stepped since that began.

A weak crowd with GPS alone that loses 2 ms or more in every second therefore pools no subframes meanwhile. That cost was not measured.

**What failed,** on paper:

- Allowing for a hidden step in each second since the peer's subframe. At the default time limit that is up to 120 ms, so GPS alone would never get a time from peers.
- Letting the peer add up the small steps of its assistance. Its assistance may wander by as much, so sound peers would stop confirming the time, and wander could still hide the steps.

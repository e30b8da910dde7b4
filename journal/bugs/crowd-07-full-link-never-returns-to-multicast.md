# A full link never returned to multicast

**Found by:** the tester `crowd`, a model.

**How it showed:** After 8 s without multicasts, twelve devices at 50 kbit/s stayed on unicast, with 9 peers for 11.

**Cause:** Unicast took every byte that no heard group used, so no group could be joined to see whether multicast was back.

**Fix:** One group's rate stays reserved while multicast seems dead.

**Test:** `LinkMulticast.AFullLinkReturnsToMulticastOnceThatIsPassedAgain`. Of twelve mixes of budget and message size, eleven failed before and none does now.

**Cost:** Where multicast is filtered for good, unicast has about 3.6 kbit/s less, or one peer.

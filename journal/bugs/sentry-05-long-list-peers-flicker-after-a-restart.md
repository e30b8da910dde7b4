# With a long list, one restart made multicast peers drop one another

**Found by:** the tester `sentry`, a model.

**How it showed:** Eight daemons listed 500 that were off, and one had only unicast. After one restart the others had 2.5 peers for 7, and no recovery in 25 s.

**Cause:** `Multicast::extra_ranging_load` took a peer that states few partners to stand for its share of the whole list, running or not. A trace of real daemons showed 2,300 bytes a second set aside for a new process with five partners. One partner takes the whole budget, and each device that then leaves its groups states few partners itself.

**Fix:** Such a peer is compared with the groups that are heard, and stands for its share of the neighbours that likely run. Their number is the list's, times the share of the tried groups that were heard.

**Test:** `LinkMulticast.NeighboursWithOnePartner…` had no grid at all without the fix. The tester's script is statistical, and passed once without the fix too, so it shows little.

**Also mended:** That test got one grid twice, by multicast and by unicast, since copies were looked for only while the sender's group was joined.

**Cost:** None found. [The device between five groups](stress-03-ranging-passes-the-budget.md) still keeps its budget.

**What failed:** A restart alone did not show it on the mock network.

# The status did not name an id that the neighbours' lists lack

**Found by:** a model that read public reports.

**Cause:** A device answers only those on its list. One that is left out hears nothing, exactly as if its neighbours were switched off, and so cannot know. The neighbours can, but kept no count.

**Fix:** A neighbour that has had authentic requests from an unlisted member for over 10 s reports `peer_unlisted`, with the id. The hint of `peers_silent` names this cause among the others.

**Test:** `Daemons.AnIdThatANeighboursListLacksIsNamedByThatNeighbour` and `LinkGuard.AMemberIsCountedAsUnlistedOnlyOnceItHasAskedForLong`.

**Rejected:** A refusal that says why would tell the device itself. But the neighbour has no address for it, no budget, and no bit on the wire for the reason.

# Neighbours that were switched off evicted live peers every 24 s

**Found by:** the tester `crowd`, a model.

**How it showed:** Twelve devices on a list of 500 had 6.5 of their 11 peers in the mean.

**Cause:** A silent neighbour competed by its rank again after 20 s. It then evicted live peers of worse rank, and came before those that had never been tried.

**Fix:** It competes by rank only while heard peers fill four fifths of the link, as after a partition of a crowd. Otherwise it takes its turn in the other places.

**Test:** `LinkMulticast.ListedNeighboursThatAreSwitchedOffEvictNoPeer`.

**Cost:** None was measured. Two things remain in the first pass through such a list, which took 47 s: a device that has heard no group tries only two at a time, and a live peer of poor rank can be left for some seconds when rates grow.

**What failed:** Only refusing the eviction left 5 of 11 after 45 s, since retries still came before the untried.

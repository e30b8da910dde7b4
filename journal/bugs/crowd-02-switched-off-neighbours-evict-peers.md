# Neighbours that were switched off evicted live peers every 24 s

**Found by:** the tester `crowd`, a model.

**How it showed:** Twelve devices on a list of 500 had 6.5 of their 11 peers in the mean.

**Cause:** A silent neighbour competed by its rank again after 20 s. It then evicted live peers of worse rank, and came before those that had never been tried.

**Fix:** It competes by rank only while heard peers fill four fifths of the link, as after a partition of a crowd. Otherwise it takes its turn in the other places.

**Test:** `LinkMulticast.ListedNeighboursThatAreSwitchedOffEvictNoPeer`.

**Cost:** None was measured.

**The first pass.** With beacons, as the daemon's `--multicast` has them, all twelve were found in 6 s, and then some fell to 2 peers between 10 and 45 s. A group on trial competed by its rank for 3.3 s, so live peers of poor rank made room when rates grew.
One that has never been heard now ranks behind every peer. To demote all that are silent for 3.3 s also struck lossy witnesses, and took `BriefWitnesses.ByBeacons…` past its risk.
`LinkMulticast.ADozenOnAListOf500…` has all 11 from the seventh second on.

**Still open** with a driver's own multicast that has no beacons: each group must be paid for while it is tried, so one pass takes about 40 s. That is `LinkMulticast.OpenADozen…`.

**What failed:** Only refusing the eviction left 5 of 11 after 45 s, since retries still came before the untried.

# A SIGHUP or a new member list gave a `--peers` group a bound of 10 km

**Found by:** The tester `plumber`, a model.

**How it showed:** Four daemons named one another with `--peers`, and passed a tunnel. One that had had a SIGHUP stated 10 km from then on.
So did the whole group after the operator had certified an unrelated id.

**Cause:** New keys make the link hand over its list of neighbours again. The device paired that list with the exactness of a poll in which
the hardware had given no list, which is false. It then allowed for a crowd that the list might lack, for good.

**Fix:** The device keeps the exactness of the hardware's last list, whatever makes the link renew it. Neighbours found by beacons still count
as inexact, by `is_discovered`.

**Test:** `Daemons.AReloadLeavesAShortListOfPeersItsNarrowBound`.

**Cost:** None.

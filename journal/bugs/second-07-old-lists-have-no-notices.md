# Revocations in a list from before the upgrade were never passed on

**Found by:** the tester `second`, a model.

**How it showed:** A device was revoked with an earlier `canopy`. Among new daemons, one with the list before that pooled with it in all 30 fixes, and nothing said why its neighbour did not tell it.

**Cause:** Only the operator's key can sign a notice, and an earlier list has one signature over all its megabytes.

**Fix:** None is possible on the devices, short of sending the whole list. Any `certify`, `revoke` or `roll` now signs such a list anew, even if nothing else changes. The daemon and
`canopy keys show` ask for that, and it is an upgrade step. The reproducer, which leaves that step out, still exits 1.

**Test:** `Keys.AListOfVersion02KeepsItsRevocationsAndIsSignedAnewWithNotices`.

**Cost:** One command, and a list to hand out, for a network that revoked anyone under 0.2.0.

**Tried:** Nothing else was tried.

# A rough position that is corrected in a tunnel widens the bounds for good (open)

**Found by:** the tester `surveyor`, a model.

**How it showed:** Fourteen riders had a following rough position that was 500 m off until a tunnel. Afterwards they stated 625 m for good, where they had stated 38.

**Cause:** Read, not traced: it came with 5f0a21a6, which keeps the old place, carried on by the assistance, after a ride that the assistance did not share. A correction counts as part of that way.

**Fix:** None yet. That commit stays, since it mends a wrong answer. Only a driver that sets `position_follows` reaches this.

**Test:** `Open.RidersNarrowTheirBoundsAfterTheirRoughPositionIsCorrectedInATunnel`, an expected failure.

**Cost:** None.

# The confirmed region was not audited

**Found by:** a review of the changed tests.

**How it showed:** `checked_pool` repeated the fix's bound. Where another hypothesis made that bound wide, a false confirmation went unseen.

**Fix:** 4f13b534 adds the claim `confirmed_pool`: the region about the pool, or the sound bounds if those are wider. The check cannot see an error that the own signal shares with the pool, such as a storm's.

**Test:** Every audited run by beacons. It held in the scenarios of `unheard/`, and in 617 fixes of a sound station, at no more than 0.11 of its level. No run has yet shown it false.

**Cost:** None outside an audit.

# Dissenting peers took a ride's reach to zero

**Found by:** the regression `room_shuttles_through_a_blocked_hall`, after a change to the order of ranging had redrawn its noise.

**How it showed:** A rider erred by 222 m, with a sound bound of 212 m. Its `bound_h_m` was 580 m, and held.

**Cause:** The reach is scaled by the least weight that can be sound, and the own weight was taken as 1 less the peers'. Five dissenting peers had a token share of 1e-6 each on top of the pool's, so it was negative.
All seven pooled peers could be wrong, which left a negative sum, and the reach came out as 0 in place of 294 m.

**Fix:** The own weight is at least zero, as it already was in the two other places that compute it. That sound bound is now 460 m.

**A wrong guess:** I first blamed pooled peers that have no place in the layout, since no tie covers them and their reach is a path of older ranges. The commit "Allow for a ride from peers that have no place in the layout"
adds their ride. It changed nothing here, since all were placed, and was taken back. That gap remains on paper. It needs such peers to hold over half of a rider's pool, and no run has shown it.

**Test:** `Bound.AllowsForARideIfOnlyDissentingPeersNeedBeSound`.

# A weak rider takes its platform's velocity in an epoch without a place of its own

**Found by:** the regression `rides/rider_leaves_two_strong_devices`, once the whole window's integration had changed its noise. The rider's p95 error was 63 m, and 21 m alone. At 33e5f69e one sky of 16 has the same breach.

**A wrong guess:** the new test for a ride by GPS's phases. A trace showed that the own slices were not in those fixes at all.

**Cause:** The own signal gives the velocity only while nothing speaks against it. An epoch in which a weak grid gives no place cannot exclude a jump, and that counted against it.
Two peers on the platform then outvoted the rider, or it followed their reference. Its slices, which showed the signal at 20 m/s, were shifted out of the sum, and the fix lay where the stale layout had it.

**Fix:** A device with under three witnesses, whose window holds its usual power, takes no velocity from its peers that is over 8 m/s from that window's. A signal that is displaced, or may be a repeater's, still yields. This only decides where to look.

**Figures:** Over 40 skies of that file, the skies that break "never worse than alone" fell from 3 to 2, and none of them by its error. Under sky 27 the rider now loses 18 solo fixes as `bound_too_wide`, and under sky 32 it states 10 km as before. Neither was traced.

**Test:** That regression, unchanged.

**Measured again at 182d96dd,** the loss does not reproduce, so its row has left the known issues. Under skies 1 to 40 of `canopy plan`, the rider never has fewer fixes than alone.
On seeds 1 to 40 it has one fewer once, on seed 27: 65 against 66. The change that ended it was not sought.

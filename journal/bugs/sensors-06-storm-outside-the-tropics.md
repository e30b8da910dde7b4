# A storm's ionosphere breaks bounds outside the tropics

**Found by:** the tester `sensors`, a model.

**How it showed:** With a slope of 2.5 m a degree at 47° north, 122 of 253 fixes of 12 daemons were outside their bounds, by up to
1.22 times.

**Cause:** The temperate slope has a deviation of 2% of the modelled delay, and a Gaussian has no tail for storms.

**Fix:** None yet. The bounds could take the tropical slope everywhere, or grow when the residuals show one.

**Test:** `open/storm_outside_the_tropics.toml`.

**What failed:** Nothing has been tried.

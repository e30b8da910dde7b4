# The ionosphere's slope was not allowed for

**Found by:** the tester `specs`, a model.

**How it showed:** Under the measured ionosphere of an evening in Shanghai, fixes were 11.5 m off and stated 5 m. None of 97 was within `radius95_m`.

**Cause:** The model's error was one factor for all satellites, which moves the height and hardly the place. The real error also slopes across
the sky. The world had the same assumption, so no scenario could show it.

**Fix:** Each satellite carries three errors, of the level and of two slopes. Their deviations follow the modelled delay and the magnetic
latitude, and have floors for the night. The best fit and every subset of the bound carry their response to each, and add it to their covariance.
A scenario can give the world a level and slopes. All 97 fixes are now within `radius95_m`.

**Test:** `LikelyError.AllowsForTheSlopeOfATropicalIonosphere`, and `regressions/signal/steep_ionosphere` for the bounds.

**Cost:** Over 24 skies, three devices at 25 to 30 dB-Hz state a median `radius95_m` of 8.7 m for 6.2 m, and a bound of 43 m for 40 m. Their
radius holds 99% in the default world, which has no slope. Under the steep tropical sky of the regression the bound is 63 m, where a flat sky gave 29 m before.
`station` keeps 99.94% good fixes, and a minute of `deep` under four skies went from 99.6 to 99.3%.

**What failed:** A bias at the slope's worst limit was not taken, since it adds to every bound in full where a Gaussian adds in quadrature.
Adding the whole fit's response to each subset is cheaper, but too small for a subset that has lost its only satellite on one side. The
world's default has no slope: a slope drawn from the device's own deviations would prove nothing about them, and would move every recorded scenario.

# A very slow oscillator shortened ranges to anchors, and then ended the process

**Found by:** a stress test of 16 lone devices under a liar, whose oscillators stepped by up to -100 ppm every 8 s.

**How it showed:** At -560 ppm, one of 755 fixes was 9 m outside the anchors' level. The test written for that went on to -700 ppm, where the device threw an exception.

**Cause:** Until an anchor's rate is measured, its range was lengthened for 200 ppm. The envelope does not limit the sum of the steps. Past 635 ppm the device also
asked its correlator for a Doppler shift of over 1 MHz, which no correlator takes. That had nothing to do with anchors.

**Fix:** The range also allows for the slowness that the assistance states. Past 620 ppm the device waits, as it does without assistance.

**Test:** `AnchorClock.AllowsForAnyRateUntilItHasMeasuredIt`, and `Anchors.HoldSpoofedDevicesThroughHopsAndStepsOfTheirOscillators` for the exception.

**Cost:** 0.2 m for a usual oscillator, in two rounds.

**What failed:** The second test seemed to fail without the first fix, but only because it threw either way. It passes without that fix, and without the ride's term too,
so each of those has a test of its own. The reach of a peer took 200 ppm as the limit too.

## The same for peers

A peer 210 m away and 580 ppm fast had a chain of ranges of 162 m. The allowance now follows the measured rate, plus one step. `FastPeer.IsNoFurtherAway…` fails without that. Oscillators within 100 ppm of each other are not affected, and a peer's first exchanges still assume 200 ppm.

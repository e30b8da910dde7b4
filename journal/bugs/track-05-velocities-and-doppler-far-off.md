# Riders stated the platform's velocity, and faded satellites any Doppler shift

**Found by:** the testers `bounds`, `clients` and `record`, all models.

**How it showed:** In a ride's first seconds a strong rider stated 1 m/s at 30 m/s, with Doppler shifts 127 Hz off. In plain runs about one reading in 4,000 was 50 Hz off.

**Cause:** The velocity was the layout's plus what the sums read, and they read an error only up to about 8 m/s. The single readings were of pilots in a fade of 15 dB, whose phase is noise.

**Fix:** The own carriers give the velocity if most of them show and they differ by over 3 m/s. A reading 20 Hz from the fit is given the fit's value. No position or bound changes.

**Test:** `Doppler.IsEachDevicesOwnAfterHalfOfACrowdHasRidden` (a 99th percentile of 4 Hz for 65 Hz), and `Accuracy.ASatelliteThatReadsNoiseIsGivenTheDopplerOfTheFit`.

**Cost:** None known. A rider that is too weak for a place of its own still states the layout's velocity, and so may any rider in the second of an abrupt start or stop.

**What failed:** Nothing was tried and dropped.

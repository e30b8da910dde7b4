# The open status showed how far the device was from its rough position

**Found by:** the tester `socket`, a model.

**How it showed:** A user whom the port refused followed a ride to about 10 m in the metrics.

**Cause:** Outside a crowd the strict bound is 13,200 m plus that distance, and the status gave it to a centimetre.

**Fix:** The status rounds a bound of over 1 km up to 2, 5 or 10 times a power of ten.

**Test:** `Status.AWideBoundDoesNotShowHowFarTheDeviceHasMoved`.

**Cost:** The status overstates a wide bound by up to 2.5 times. One that crosses a step still shows that much.

# The reason `samples_late` did not reach clients

**Found by:** The tester `clients`, a model.

**How it showed:** The daemon said `samples_late` in 21 lines. `canopy watch` printed it once, and `silent` for the rest.

**Cause:** Such a line always leaves after its own deadline, so the library had already written that epoch itself.

**Fix:** For 2 s after such a line, the library gives its reason to the epochs that it misses.

**Test:** `Order.LateSamplesStayTheReasonWhileTheDeviceSaysSo`.

**Cost:** A daemon that is paused in that state is called `silent` up to 2 s later.

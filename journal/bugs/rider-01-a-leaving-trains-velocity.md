# A standing device stated a leaving train's velocity

**Found by:** the tester `rider`, a model.

**How it showed:** Five faint devices stood below a train that left at 1 m/s². They stated its velocity, up to 11 m/s off. In a sibling, one was dragged 74 m at a `confidence` over 0.8.

**Cause:** A trace showed that the layout bent for ten seconds before it gave any of them a drift. A window that "shows its signal" excludes only rides of 40 m/s or more. So nothing measured the relative speed.

**Fix:** The own carriers must favour the pool's velocity by 20 to 1 over each that is 7, 11 or 18 m/s away. The same odds give the chance that a device has parted from a moving pool, which lowers its `confidence`.
The sibling's worst error at a confidence over 0.8 is now 16 m. The first scenario still has one of 30 m, where the own signal is too faint to say much.

An accelerometer's jolt lowers the confidence too, as far as the own window leaves a ride open. A lead had an error of 28 m at 0.998, and its worst over 0.8 is now 6 m.

**Test:** `FellowRider.StatesThePoolsVelocity…` and `FeltRide.AReadingBeyondTheScale…`. The tester's scenario broke the promise at ef1c6463, but no longer just before this fix, since its windows had ceased to date a ride.

**Cost:** In six runs of that scenario the share of fixes with a velocity fell by a point at most. Their mean confidence is now 3 to 7 points too low.

**What failed:** Taking every saturated reading for a ride gave 14 fixes that erred by 3 m at most a confidence of about 0.4. A stop from 5 m/s saturates the sensor too.

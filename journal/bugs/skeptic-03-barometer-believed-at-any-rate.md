# A barometer's climb was believed at any rate

**Found by:** the tester `skeptic`, a model, in [the fix for lifts](porter-03-lift-has-no-velocity.md). Its scripts were not kept.

**How it showed:** The tester ramped a faint device's barometer. A ramp of 20 m/s put its Doppler shifts 55 Hz off, and set its velocity and height too.

**Cause:** Only the device's own carriers could overrule the barometer, and a faint device has none that it can read.

**Fix:** Over 3 m/s the carriers must agree.

**Test:** `Accuracy.WithoutItsOwnCarriersADeviceBelievesOnlyASlowClimb`.

**Cost:** A faint device in a fast lift stated a climb of zero. Now the pool's carriers may confirm its barometer, and a climb that nothing confirms is [left out](../position/unknown-velocity.md).

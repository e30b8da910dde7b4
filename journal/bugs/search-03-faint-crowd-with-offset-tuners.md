# A faint crowd with offset tuners started slowly beside one stronger device

**Found by:** It was a known issue, with a test that was expected to fail.

**Cause:** Once the stronger device had a fix, the others ended their own search, although their own signals did not show yet.

**Fix:** They search on, and a [pull-in](../signal/pull-in.md) fits each tuner's offset.

**Test:** `StartWithOffsetTuners.AFaintCrowdBesideOneStrongerDeviceHasFixesIn32Seconds`, with its limits unchanged.

# A rough height within the stated limit cost the fixes

**Found by:** It was a known issue, with a test that was expected to fail.

**Cause:** The search tried only the assistance's height. The new search at first also ran its first round there, although a barometer had given a better one.

**Fix:** A fit of the strong satellites' peaks frees the height, and the first round uses the barometer's. A faint signal still needs a height within about 300 m.

**Test:** `Pooling.ARoughHeightWithinTheLimitCostsFewFixes`, with its limits unchanged.

# A ranging radio whose count starts late never gives a range

**Found by:** the tester `sensors`, a model. The fix of `outputs-01` caused it.

**How it showed:** Radios counted from zero, 8 s after the first sample. Every result was prompt, but no fix was pooled, and
nothing said why.

**Cause:** A clock that is behind looks like a backlog, and results over 6 s old are dropped.

**Fix:** None yet. The earlier fix stays, since the bug that it mended broke bounds. Dating each result against the device's own
request would tell the two apart.

**Test:** `StampClock.ACountThatStartsAfterTheDeviceGivesDistances`, an expected failure.

**What failed:** Nothing has been tried.

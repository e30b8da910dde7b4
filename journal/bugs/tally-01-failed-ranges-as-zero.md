# A driver's 0 for a failed exchange passed for a distance

**Found by:** the tester `tally`, a model, in three forms.

**How it showed:** Devices beyond ranging's reach were placed in the middle of a hall, at up to 3.1 times their bounds. Two such drivers took a crowd from 99% good fixes to 1%, and one moved a sound neighbour by 80 m.

**Cause:** The bounds rest on no range being too short, and exactly 0 was taken as a measurement, as were four equal timestamps.

**Fix:** A distance of exactly 0, or of -1 in metres, centimetres or millimetres, is a failed exchange. So is a round that took no time. A fix that lies outside the own grid's region now widens the sound bounds too.

**Test:** The test of `to_ranging` in `report_test.cpp`.

**Cost:** Two radios that touch lose the rare range that rounds to such a value.

**What failed:** I first dropped every distance under zero. Noise gives those to near radios, so that was too wide.

**Left:** A driver that gives some other constant that is too short does the same harm. In a crowd, a device whose own grid disputes the layout may still take the pool's position.

## Other constants

A distance now counts as a failure once it has come eight times, to the last bit, from three peers or more, with no other within 1.5 m. The device then drops those that it holds. `FailureValue.*` tests that, and no run with such a driver was made.
Peers keep those that were already reported. [A later fix](pilot-03-failure-constant-counts-for-anchors.md) refuses most constants from their first result.

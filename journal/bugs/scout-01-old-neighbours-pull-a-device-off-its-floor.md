# Neighbours of the last release pulled an upgraded device off its floor

**Found by:** the tester `scout`, a model.

**How it showed:** Five new devices stood 40 m above ten of ef1c6463. They were 40 m off in height, and up to 30 m across.

**Cause:** [A new rule](latecomer-02-heights-of-an-unknown-datum.md) took a neighbour without a datum for one without a barometer, which brings out [an older fault](scout-05-neighbours-without-barometers.md).

**Fix:** 0fd56011 undoes that rule. None of 126 fixes is then off.

**Test:** `Datum.APeerThatStatesNoneIsTakenToWriteTheSameForm`.

**Cost:** An old neighbour whose driver writes another form misleads again.

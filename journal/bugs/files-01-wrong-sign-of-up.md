# `pool` never checked a survey's heights

**Found by:** the tester `files`, a model.

**How it showed:** A receiver 40 m below the origin was written as 40 m above. 27 of its 40 fixes were outside the vertical bound,
with exit code 0.

**Cause:** The survey was checked only in the plane. The wrong height fed both the barometer and the distances, so they agreed.

**Fix:** Each recording is first played alone and without its height, until it has 20 fixes. Their median height is held against
the survey. A receiver that is 3.5 deviations off loses its place, and heights that fit only upside down lose the whole survey. A
slip under about 50 m at 17 to 22 dB-Hz still passes (see `edges-01`), and adds to the error.

**Test:** `Pooling.AWrongHeightIsNamed`, and `HeightCheck.*`.

**Cost:** About 30 s more of each recording is played, or all of one that is too weak to fix alone.

**What failed:** Averaging down the deviation by the number of fixes refused a sound survey: standing echoes outlast 20 s. So did
each receiver's own deviation, which can be small by chance; the venue's is now a floor. Five deviations, as in the plane, came to
72 m, more than the pool's bound. With two receivers, an upper median blamed the sound one.

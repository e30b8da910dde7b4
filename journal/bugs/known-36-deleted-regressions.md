# Two regressions had been deleted

**Found by:** a model that read the tests' history. It is K36 of the known faults.

**How it showed:** `pilots_doppler_wraps` went in 444df2cd, and `lossy_fifth_under_a_repeater` in bb51bee0.

**Cause:** Neither passes all four runs of a regression. The first has 6 fixes where 20 are asked, and on another seed its device never finds the time. Two seeds of the second put no device inside the envelope.

**Fix:** The first is back as it was, with those two runs as expected failures. Its slow start is not mended, nor traced. The second stays `UnlistedFifth.ThatBeaconsListInTime…`, which has its seed and workload.

**Test:** `pilots_doppler_wraps`, and its copy in `open/`.

**Cost:** None.

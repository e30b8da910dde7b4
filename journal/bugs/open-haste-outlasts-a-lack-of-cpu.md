# A device misses peers for 30 s after a lack of CPU (open)

**Found by:** the test `RandomFaults`, on the first of six seeds.

**How it showed:** All twelve devices had every fix 15 s after the calm. Five had only 7 to 10 of their 11 peers, until about 33 s after their processors had recovered.

**Cause:** Read, and the time agrees: `LoadShedder` keeps a device hurried for 30 epochs, and its early answers miss the latest grids.

**Fix:** None. A shorter memory would cost whole fixes on a machine whose load comes and goes, and was not measured.

**Test:** `RandomFaults.OpenALackOfCpu…`, an expected failure.

**Cost:** The median bound is about 54 m for 48 m meanwhile.

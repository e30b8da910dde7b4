# A device missed peers for 30 s after a lack of CPU (partly open)

**Found by:** the test `RandomFaults`, on the first of six seeds.

**How it showed:** All twelve devices had every fix 15 s after the calm. Five had only 7 to 10 of their 11 peers, until about 33 s after their processors had recovered.

**Cause:** `LoadShedder` keeps a device hurried for 30 epochs, and its early answers miss the latest grids.

**Fix:** A processor's speed can be measured. If it was slow during the haste and is fast again, the first easy epoch ends the haste, and the timetable forgets how late its answers were.

**Test:** `RandomFaults.ALackOfCpu…`, the former expected failure.

**Cost:** A processor that slows down again can cost a fix, as it did the first time.

**Still open:** Where other programs took the cores, nothing shows whether they will again, so the haste still lasts 30 s. The median bound is about 54 m for 48 m meanwhile. A shorter memory would cost whole fixes under a load that comes and goes, and was not measured.

# The device's thread read the geoid from the disk

**Found by:** the tester `ledger`, a model.

**How it showed:** By reading. The first fix, and the first in each new cell, would wait for a stalled system disk.

**Cause:** The file was read as it was needed.

**Fix:** The daemon maps it at the start and locks it in memory. Where it may lock no 4 MB, the pages are only read in, and the kernel may drop them again.

**Test:** `Daemons.HasTheGeoidInMemoryBeforeItsFirstFix`.

**Cost:** 4 MB for each machine, since all daemons share the pages.

# A plan called a venue outside the envelope sound

**Found by:** the tester `assessor`, a model.

**How it showed:** It ended with "No promise was broken", where the checker said that no fix was covered and that 84 of 128 broke a bound.

**Cause:** The plan kept neither count.

**Fix:** It has both as columns, and its verdict names them.

**Test:** `Plan.WithoutAFixIsNotCalledSound`.

**Cost:** None.

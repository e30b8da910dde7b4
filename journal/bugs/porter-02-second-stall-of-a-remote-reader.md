# A remote reader's second stall gives it 19 old fixes

**Found by:** the tester `porter`, a model.

**How it showed:** A first stall gave three. A reader with a buffer of 1 MiB got 24 in its first.

**Cause:** Inferred: Linux enlarges the buffer once the reader has caught up, and offers the same window while it has spare room.

**Fix:** None yet. The README's figures are corrected. Dropping a reader whose window has shown a backlog is untried.

**Test:** None for a second stall.

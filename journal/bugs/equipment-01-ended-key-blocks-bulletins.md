# An ended key, or a fast clock, blocked all later bulletins

**Found by:** the tester `equipment`, a model.

**How it showed:** An hour after a roll, a bulletin of the ended key, dated ten years ahead, replaced the genuine one and kept out the next: 0 of 16 fixes. A sound signer whose clock was an hour fast kept out the spare's bulletin too.

**Cause:** The end of a key only shortened an item's life, and items were ordered by their dates alone. The shelf had no clock.

**Fix:** The device tells the shelf its time. An item whose keys had ended at its issue, or have ended by now, is refused. One that is dated ahead ranks below any that is in force, on the shelf and in what peers offer each other. The mark before it is kept, so nothing older comes back.
A time that is not the signal's may be wrong, so it reorders only two items whose lives do not overlap.

**Test:** `Shelves.AKeyThatHasEndedReplacesNothing`, `Shelves.NoDateKeepsOut…`, `Shelves.AClockThatIsBehind…`.

**Cost:** Up to 117 more bytes in the log's state.

**What failed:** On paper, refusing every item that is dated ahead. A device whose clock is behind needs that item's ephemerides to find the time. A bulletin from a fast clock still takes its turn when its date comes, until the next is signed.

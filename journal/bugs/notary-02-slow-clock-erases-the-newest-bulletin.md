# A judgement under an unsure clock erased the sound bulletin

**Found by:** the tester `notary`, a model, within half an hour of [the fix that caused it](equipment-01-ended-key-blocks-bulletins.md).

**How it showed:** Eight seconds with a clock 3 h behind let an expired download replace the current bulletin for good, and a withdrawn one then came back. A restart also took an ended key's bulletin, or one dated ahead, that the running daemon had refused.

**Cause:** We had argued that an expired item does no harm. But taking it erased the newer item and its marks. At a start the shelf had no time at all.

**Fix:** Until the signal gives the time, an item that loses by its date is set aside, kept on disk, and judged again each second. A daemon starts its shelf on the wall clock.

**Test:** `Shelves.NothingThatLosesUnderAnUnsureTimeIsLost`.

**Cost:** Up to three more bulletins in memory and on disk, until the first fix.

**What failed:** On paper, letting no unsure clock reorder anything. A device whose only bulletin is years ahead would then never find the time.

# False levers at a device among liars

**Found by:** the hunt, as `lever_beside_liars`.

**How it showed:** Six faint liars stand in a room 48 m from a hall, and nearly every range is blocked. Sixteen claims of their levers were false, by
1 to 3% in those that were read. No bound broke.

**Cause:** Traced in the run with GPS alone, which was off by 70 m where it claimed 40 m. The room ranged with only two devices of the hall, so its mirror
image in their line fitted as well. The liars' sky positions drew the layout there, into the middle of the hall. No search saw the true place: single
devices are held by their room, and a fold was sought only at cuts through the places.

**Fix:** Groups are also found in the graph of ranges. One that hangs on four devices or fewer is folded over their line, and the sky's evidence against
that fold counts without the peers that may be wrong.

**Test:** `lever_beside_liars_other_systems` of the regressions, which is no longer open.

**Cost:** See the journal of `open-weak-repeater-over-two-fifths`, with which it was measured.

**What failed:** Nothing. The first false claims, of 1 to 3%, had gone before the trace. Their size suggests the term by reach, which
`open-false-lever-under-a-repeater` mends.

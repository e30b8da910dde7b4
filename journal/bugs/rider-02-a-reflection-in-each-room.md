# Two rooms pooled two reflections

**Found by:** the tester `rider`, a model.

**How it showed:** Two rooms saw opposite halves of the sky with GPS alone, and each had one reflection. In virtual time the sound bounds broke by 1.47 and 1.81 times under two skies.

**Cause:** The pool was allowed one venue's wrong satellites. Another venue's counted only through the scatter between devices, and a satellite that one room sees has none.

**Fix:** The satellites are divided into [views](../position/rooms.md), and the subsets leave out a venue's count from each.

**Test:** `Rooms.EachMayHaveItsOwnReflection`, `Separation.EachViewHasItsOwnWrongSatellites` and `regressions/rooms/a_reflection_in_each_room`. On real daemons the worst of 1,293 fixes was at 0.36 of its bound.

**Cost:** The median sound bounds rose from 136 and 116 m to 243 and 167 m. Small groups in three rooms with GPS alone lose most of their fixes: 92 were left of 234 in one run.

**What failed:** The design entry has that.

**Left:** Those fixes still err by 180 m at a `confidence` of 0.9. Their residuals show nothing, as with any reflection that few satellites cannot reveal.

**A bug of this fix:** In `slow_device_is_silent_among_peers` with GPS alone, the views left a pool without a level, and a device refused a fix that it had alone. Where its own grid bears the signal out, such a fix now rests on the remembered regions.
That cure at first needed rooms. The same run later refused a fix without them: among peers the slow device cut its window short, and two dropouts left its own grid five satellites, where alone it had six. So the cure now also holds where the own window ends early. Letting it hold whatever took the level, in edce67b7, gave fixes with a false count of wrong peers in `riders_never_find_the_repeater`, though their bounds held. With four satellites, or no remembered region, such a second would still be lost.
That device is 120 times slower than usual, and also misses three seconds that it had before.

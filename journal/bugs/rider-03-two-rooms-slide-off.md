# Two rooms without timestamps slid off together

**Found by:** the tester `rider`, a model.

**How it showed:** Two rooms saw opposite halves of the sky and ranged by distances alone. With no fault, their median error was 31 m, and 21% of fixes were within `radius95_m`.
Four steps of 80 ns in one room broke the sound bound by 1.39 times. These figures are of virtual runs.

**Cause:** The fit had one clock. Each room steered its own to the pooled place, so their difference passed for a horizontal move, which then confirmed itself.

**Fix:** [The patterns that the clocks can follow](../position/rooms.md) are states of the fit, of every subset of the bound, and of the velocity. A device reads its clock against its own room's.

**Test:** `Rooms.ADifferenceOfTheirClocks…` and `regressions/rooms/one_rooms_clocks_step`. The median errors are now 5 and 2 m. On real daemons, none of 621 fixes left a bound, and all were within `radius95_m`.

**Cost:** With [each room's reflections](rider-02-a-reflection-in-each-room.md), the median bounds of the two cases rose from 80 and 67 m to 97 and 114 m.
One room of 14 with GPS alone and no timestamps went from 80 to 84 m, on two seeds. Rooms of 3 and 5 with three systems lost nothing.

**What failed:** The first variance of a pattern was its measured size squared plus its whole noise. It took that one room to 89 and 95 m, because the scatter between devices already holds much of that noise.

# The assistance chose the subframe, so grids were logged 6 s ahead and their ids used again

**Found by** the tester `bounds`, a model.

**How it showed.** Devices with four satellites and an assistance 6 s ahead logged grids of epochs that had not begun. After a restart with an
erased disk they logged those ids again: 81 in a virtual run.

**Cause.** Before any time was known, the limit that the assistance claims was taken to exclude the neighbouring subframes. Four satellites fit any time.

**Fix.** The assistance says nothing of which subframe it is. The device reads the subframe's count, and holds its 19 changes of bit against all
100,800 subframes of the week, over up to 16 subframes. A count that is certain of a near subframe moves the clock there. Devices that are too
weak alone send their evidence in that epoch's vote, and leave out a fifth at each end of the sum.

**Tests.** The regression `clocks/assistance_a_subframe_ahead`, and `tests/receiver/timing/subframe_test.cpp`.

**Cost.** Until it has the time, a device correlates GPS for 1.4 s more in every 6 s. With five satellites or fewer, a weak one needs more
subframes, as the other entry measures. Such a vote is 12 bytes longer, and a device of the last release cannot read it.

**Set aside.** Scoring the bits that the epochs' own windows hold cannot work. The lowest bit of the time of week arrives 0.99 to 1.03 s after the
subframe starts, across the edge of two windows, and a pooling device stops reading at 0.86 s. Subframes 30 s apart would have looked the same.
The changes within the time of week alone fit its complement as well, so the change into its first bit is read too.

# Devices that were short of CPU kept one another searching

**Found by** the runs on 1,000 machines, whose journal said that interchanges never started and that the cause was not traced.

**How it showed.** Of 78 devices on three cores, under 4% had fixes between 20 and 30 s after their start. With 90 there were almost none in a minute.

**Cause.** A search costs several times what a fix does, and one that runs late loses its samples and finds little. Every device without the signal searched in every epoch.

**Fix.** `CpuShare` measures the time inside the device's steps. An epoch in which the device was behind halves its chance to search, and one that keeps up keeps its turn.
The status names the problem `overloaded`. Virtual runs take no time in a step, so they are unchanged.

**Tests.** `Overload.*` charge simulated time for each correlation, on a processor that twelve devices share. They had 3 fixes each in a minute, and now have 33.

**Measured** in real time on three cores of a busy machine, one run each. Fixes in each ten seconds from the start:

| Devices | Before | After |
|---|---|---|
| 78 in one hall | 0, 0, 21, 325, 364, 439 of 780 | 0, 279, 476, 236, 446, 182 |
| 90 in five venues | 35, 790, 847, 820, 899 of 900 | 281, 900, 898, 900, 867 |
| 40, beside 25 deaf ones | 171, 400, 398, 400, 400 of 400 | 173, 400, 400, 400, 385 |

**What is left.** The 78 still miss half of their deadlines once all have the signal, since they all fuse within the same 0.2 s. That is the machine's capacity.

**Cost.** A lone device on a processor that is too slow for a search tries it less often.

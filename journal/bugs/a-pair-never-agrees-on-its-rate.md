# Two devices heard each other, and each fixed alone

**Found by:** `Peers.DaemonsPoolAndLoseNoDatagram…`, which failed about once in 30 runs under the sanitizers on a busy machine.

**Wrong guesses:** the 120 absent peers of that test, slow syncs, pauses at the start and load shedding. None of 32 runs of two real daemons with such faults showed it.
It came in 2 of 120 runs of sanitized daemons, twelve pairs to four cores. A trace then showed that each grid arrived in time, with its code aligned to 9 m, and that none of its slices was usable.

**Cause:** a search finds one frequency, and guesses how much of it is the tuner's. Usually one device finds first and the other takes its rate. On a busy machine both found the signal by themselves, and their guesses lay about 40 Hz apart.
Grids over 32 Hz apart cannot be summed. Three or more devices move to their median rate, but a pair did nothing. The code's drift of 8 m/s then took 14 s or more to correct the wrong one.

No load is needed. In virtual time, with tuners that are off by up to 300 Hz, 3 of 12 pairs stayed apart for 10 s or more.

**Fix:** a pair whose rates are 24 to 130 Hz apart moves to their middle. All 12 pairs then pool within 4 s. `StartWithOffsetTuners.PairsThatFind…` fails without that.

**Left:** a pair that is further apart still waits for its codes, which show such a drift in about four epochs. Moving to that middle would hurt the device that was right.

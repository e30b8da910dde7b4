# A delay that rises and drains within its limit ends all lines (open)

**Found by:** the tester `vetter`, a model.

**How it showed:** Under a stated 0.1 s, the delay rose by 50 ms every 10 s and drained by 5 ms a second. After three or four such hiccups the daemon gave no line for as long as they went on.

**Cause:** `ArrivalClock` takes a rise that drains so slowly for a loss, and skips frames. The drain then moves the origin earlier, and `TimeKeeper::gained_ns` adds these gains up until they seem to refute the stated delay.

**Fix:** None is kept.

**Test:** `LiveHostWithHiccups.Open…` has 31 fixes in 80 s, and asks for 60.

**What was tried:** Taking the frames that were skipped since off each gain made that test pass, and the two of a draining backlog still passed. It was not kept. By reading, a true loss would then hide as much of a backlog that drains, and so let late fixes through.
The gain should be measured by the signal's time, which shows whether the frames were really lost. That was not built.

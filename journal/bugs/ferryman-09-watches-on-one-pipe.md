# Several `canopy watch` on one pipe turned timely fixes into `missed`

**Found by:** the tester `ferryman`, a model.

**How it showed:** Three or six commands wrote to one pipe, whose reader kept up. From 8 to 57% of their fixes became `missed`.

**Cause:** [An earlier fix](plumber-08-watch-hands-on-stale-fixes.md) counts a fix as unread until it finds the pipe empty, and looked only when it had a line to write. All daemons answer at the same instant, so it found another's line.

**Fix:** While a fix may be unread, it looks every 50 ms.

**Test:** The end of both `Watch.AStalled…` tests, which fails without the fix.

**Cost:** One more wake-up a second, or twenty while the reader stalls.

**What failed:** Counting bytes cannot work, since the command does not know how many the others wrote. A pipe that another writer never lets run empty still passes for stalled.

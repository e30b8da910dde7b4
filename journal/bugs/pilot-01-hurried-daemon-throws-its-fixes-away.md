# A daemon that had been held up threw its finished fixes away

**Found by:** the tester `pilot`, a model.

**How it showed:** Three strong daemons were stopped for 0.45 s in three seconds running, and then every 6 s. They gave no fix at all in 34 s, and their ports were mute.

**Cause:** A hurried device answers up to 130 ms, and its doubt in the time, before its window ends. It held the answer for at most 126 ms, and then withheld the line because the window had not ended.
A device that was not hurried never held it, and lost it in the same way once its doubt in the time was over 50 ms and its margin wide.

**Fix:** Any early answer waits for its window's end, unless that is after its deadline.

**Test:** `SlowCpu.DevicesThatAreStoppedAgainAndAgain…` lacked all 36 fixes that it asks for.

**Cost:** None found.

**What failed:** At first the wait had no other limit. A device whose clock was a day ahead then waited for that day, and two tests of wrong times failed.

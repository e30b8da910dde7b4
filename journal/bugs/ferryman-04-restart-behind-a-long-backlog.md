# A restart behind a backlog of over 5 s gave old fixes as timely

**Found by:** the tester `ferryman`, a model.

**How it showed:** Samples fell 6 s behind, and the daemon said `samples_late`. After a restart it gave 30 fixes that were 6.1 s old.

**Cause:** It came with [the fix of laggard-05](laggard-05-early-signal-spoils-the-record.md), which takes a record that is over 5 s ahead for one of another signal. A synchronised clock was given up at the same limit.

**Fix:** Beyond 5 s the assistance's time decides. The record, or the synchronised clock, stands unless that time is nearer to the samples. After a false signal, or under a recording, it is. The first rule had [one fault](vetter-02-a-fast-clock-let-a-restart-drop-the-guard.md) and [another](vetter-05-a-time-server-far-ahead-ended-all-fixes.md).

**Test:** `Keeping.ALongBacklog…`. The tester's script gives only `samples_late` after the restart.

**Cost:** A device whose signal and wall clock were both over 5 s ahead keeps `samples_late` through a restart, until the clock is put right and it restarts again.

**Still open:** A backlog of over 5 s under a wall clock that is slow by over half as much. The record of a false signal has the same inputs. The test is `Keeping.OpenALongBacklog…`.

# Real-time tests failed now and then under the sanitizers

**Found by:** the sanitizers' stage of CI, and a model that ran those tests beside other work.

**How it showed:** The stage failed in some runs, and the end of its output did not say which test had. On a shared machine
`LiveDaemon.FixesInEveryEpochFromBuffersOf64Ms…` got 8 fixes in 19 epochs. `Keys.RunningDaemonsLoseNoFix…`,
`RealRun.MachinesCarryMulticastsOverUnicast` and `Daemons.RecordingEndsCleanly…` failed too. Which of them failed in CI is not
known.

**Cause:** An instrumented daemon took 14 times the CPU of an ordinary one, and missed deadlines even alone on idle cores. A
profile put 70% of that in the SIMD kernels. To see a use after scope, ASan gives each vector a place on the stack and marks it at
every use. Two tests counted the deadlines that this daemon met, one with under 50 ms for the work.

**Fix:** The kernels are built at `-O2` without that one check. A daemon then took 1.8 s of CPU for 20 s of samples, against 4.8
s. The two tests count met deadlines only in the ordinary build, with their limits as they were. The buffers have a twin on a fake
clock, which is stricter and runs in both builds. `./test` ends with the names of the tests that failed.

**Test:** `Buffers.Of64MsCostNoFix` has 31% of its fixes without the fix that it guards, and all of them with it.

**Cost:** ASan no longer sees a use after scope inside the kernels.

**What failed:** Running 12 such tests at once in place of 32 did not help enough. `-O2` for the whole instrumented build compiled
several times more slowly. Without UBSan's pointer checks, or without any check in the kernels, the daemon took 1.6 s and 0.9 s,
which was not worth the checks.

**Also:** under load `RealRun.CtrlCStopsEveryProcess…` counted the daemons as soon as the first device had a truth file, and once found three of
four, since the last was still starting. It now waits for four.

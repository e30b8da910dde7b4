# Real-time tests could starve one another

**Found by:** The whole test run, under the sanitizers.

**How it showed:** `RealRun.MachinesCarryMulticastsOverUnicast` failed once. Its device was silent for 12 s and then late.

**Cause:** Lack of CPU. 32 tests of several instrumented processes each began at once, beside a linter and a build. In virtual
time the same scenario pools in its third second, as it does at 1bf3a5d.

**Fix:** `./test` runs at most 12 tests with real daemons at a time. No test has changed.

**Test:** None.

**Cost:** Those tests take longer on a large machine.

# A machine that rejoined hid the violations that came before

**Found by:** the tester `warden`, a model.

**How it showed:** A covered fix under a liar was 250 m off with a bound of 56 m, and `canopy check` failed. After that machine
had been killed and had rejoined, the same fix counted as outside the envelope, and the check passed.

**Cause:** A silence began when the partner was last heard, or at 0 s. A new process has heard nobody, so it recorded every other
machine as silent from 0 s. The checker then counted no witness on them for the whole earlier run. This hid a second fault: the
true silences before the crash were lost.

**Fix:** A silence begins no earlier than the process serves. A rejoin keeps the earlier silences, and ends an open one at its own
start.

**Test:** `RealRun.SilencesAreWrittenAsTheyComeAndARejoinKeepsThemAndAddsNoneToThePast`.

**Cost:** None.

**What failed:** Nothing else was tried.

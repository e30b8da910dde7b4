# Nothing checked that a true hypothesis remains

**Found by:** a model that reviewed the history and the pages of version 0.2.

**How it showed:** By reading: a fix whose regions all had false premises passed. One clock step anywhere turned off every device's claim of the time.
After any downtime, or in an unfinished run, fixes without claims passed.

**Cause:** Each claim was judged only under its own premise, and each excuse applied to the whole run.

**Fix:** A covered fix must state a finite region of its own place under a true premise, or, in a window that mixes two signals, one that holds the
truth. A clock step counts only in venues that the device's links can reach. Claims may be missing only in a machine's downtime, or after the last
that an unfinished run has kept.

**Test:** `Claims.ATrueHypothesisMustRemain`, `Claims.AClockStepFarAwayExcusesNoWrongTime`, `Claims.MayBeLostOnlyWhileTheMachineIsDown`, and the
planted claims.

**Cost:** None to the device. Three things are as they were: a limit need hold at one instant of its window, a limit with a stated risk is judged only
over a sweep, and the device claims the weighted mean of its peers' places and no single one.

**What failed:** At first only a change of the device's own signal made a window mixed. `ride_hides_a_repeaters_start` then failed ten fixes: a repeater
took their peers at 0.92 s of the window, after those peers' grids had ended, and so falsified every premise on wrong peers.

The first mend of that let any region count in a mixed window, even one whose premise was false throughout. A model that reviewed it asked for a premise that is true
at some instant (`Claims.AFaultThatBeginsWithinTheWindow…`).

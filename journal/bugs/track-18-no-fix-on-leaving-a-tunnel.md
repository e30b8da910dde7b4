# Riders had no fix in their first second out of a tunnel

**Found by:** [a model that read the history](history-e-loosened-tests.md).

**How it showed:** Eight riders at 24 to 28 dB-Hz leave a tunnel of 10 s at 60 m/s. They said `finding_time` for a second, and under some seeds for three. The test's availability was 78% at ef1c6463, and later 34%.

**Cause:** The pilots vanish in the tunnel, which puts the time in doubt, and the edge of the GPS bits may then move the clock. That edge weighs each satellite by its level, and levels take seconds to follow a signal that has gone.
So noise counted as a strong signal, and moved the riders' clocks by about 10 ms. No pilot showed in the first window. The edge was then half a bit away, and where it took the wrong half, two more seconds were lost.
The fall to 34% was that choice, and no change's doing: other changes to the noise took it to 69% and back.

**Fix:** A window with under a quarter of the power that its levels expect adds nothing to the edge. The time stays in doubt, and the first window's pilots end that.

| 24 seeds, the first four seconds | Without a fix | Bounds within 250 m |
|---|---|---|
| Before | 176 of 768 | 74% |
| After | 0 | 98% |

**Test:** `Tunnel.RidersHaveFixesAsSoonAsTheyLeaveIt`, which was the expected failure.

**Cost:** After a sudden fade of over 6 dB, a device whose time is in doubt reads no edge until its levels have followed. We did not measure that wait.

**Wrong guess:** That the pilots needed a better carrier than the first window has, so that only correlating it again could help. We had seen that they did not show, and had not looked at the clock.

**What failed:** [Keeping the time through the tunnel](../signal/time-through-a-tunnel.md) named wrong epochs.

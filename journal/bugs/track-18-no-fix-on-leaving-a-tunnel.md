# Riders have no fix in their first second out of a tunnel (open)

**Found by:** [a model that read the history](history-e-loosened-tests.md). Traced by the developer `track`, a model.

**How it shows:** Eight riders at 24 to 28 dB-Hz leave a tunnel of 10 s at 60 m/s. They say `finding_time` for a second, some for two, and have bounds under 250 m from the third. A change may cost 3 s, but the test asks for the first.

**Cause:** The pilots vanish in the tunnel, which puts the time in doubt, since a step of the oscillator or lost samples look the same. Only the pilots can end that doubt within a second.
The first window after the tunnel has a GPS solution, but no device's pilots show in it, also without the ride and with a steady oscillator. They need the carrier to a few hertz, which that solution gives only to the next window.
An oscillator whose rate ramps mostly costs a second window.

**Fix:** None. A fix in the first second would need that window's pilots to be correlated again at the solved carrier, before the deadline, which is no small change.

**Test:** `Open.RidersHaveFixesAsSoonAsTheyLeaveATunnel`, an expected failure.

**What failed,** on paper: Keeping the time through the tunnel. A step that the assistance cannot show would then go unseen until after the fix, and could name a wrong epoch or miss the deadline.
We later [built that](../signal/time-through-a-tunnel.md), and it did name wrong epochs.

**Measured again.** The test's availability fell from 78% at ef1c6463 to 34%: five of its eight riders now say `finding_time` for three seconds. Seeds 2 to 4 went from 75, 97 and 75% to 75% each.
So the test's sky is the worst of the four. Which change cost it those seconds was not traced.

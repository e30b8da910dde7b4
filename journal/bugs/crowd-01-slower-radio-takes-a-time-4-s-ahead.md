# A device whose radio is slower than its peers' got no clocks, or a time 4.3 s ahead

**Found by** the tester `crowd`, a model.

**How it showed.** Live daemons whose samples came 250 ms later than their peers' had no fix in 21 starts. Some took a time 2^32 ns ahead,
logged epochs that had not begun, and answered them again after a restart.

**Cause.** A live daemon's present is its newest sample, so a peer's report can seem to arrive before it was made. The survey allowed 50 ms for that.
Beyond it, it dropped true clock offsets and unwrapped relayed ones a whole wrap too high. The guard against such a wrap, an exchange of the device's own,
took "never" for local time zero, which is the present of a live daemon that has just started.

**Fix.** The slack includes the delay of the samples: the stated one, or else the longest that gives any output. "Never" is long ago.

**Test.** `Survey.ADeviceBehindLateSamplesKeepsItsPeersTrueClocks`.

**Cost.** Not measured. Behind late samples, reports are dropped that much sooner than after 4 s.

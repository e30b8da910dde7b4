# Noise moved a held clock, and made a deadline 0.8 ms late

**Found by:** Two models' audited runs of trains, each with one false `deadline` claim: 250.8 ms for a faded rider. No output was late, and no release had the bug.

**Cause:** [Holding the time through a tunnel](../signal/time-through-a-tunnel.md) made a new state: a time that is known to 10 µs, without pilots. The rules for GPS alone then ran. They follow the edge of the bits by a millisecond and take the range along,
which is harmless in a range of 12 ms. In the tunnel that edge was noise.

**Fix:** In an outage nothing weaker than the pilots or a subframe moves a known time. And a range goes along with the clock only if it is a subframe's, so no other narrow range can be carried off.

**Test:** `Outage.AnEdgeOfTheBitsInItsNoiseDoesNotMoveTheClock`, which failed without the first rule. It went with the held time, and so did that rule. The second stays.

# Samples that caught up ended the daemon

**Found by:** the tester `apps`, a model.

**How it showed:** A delay within `--sample-delay-s` crept up and then drained in 8 s. The daemon exited, and blamed `--rate`.

**Cause:** Three windows that each gained 2% counted as a wrong rate. Only skips were credited against a gain, and not the small moves of the origin.

**Fix:** One account in place of three counters: what all frames have gained on real time. Every move of the origin enters it, it forgets what a fast oscillator could gain, and only a gain of more than the longest backlog, 5 s, is refused.

**Test:** `ArrivalClock.ADelayMayCreepUpAndDrainAgainAndAgain`. `AFastOscillatorNeverPassesForAWrongRate` guards the forgetting.

**Cost:** A wrong rate is named later: after 29 s at 17% too fast, where it took 6 s, and after 270 s at 2%. A delay that grows still costs fixes, since it looks like small losses.

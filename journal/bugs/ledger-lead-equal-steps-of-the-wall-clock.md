# Equal steps of the wall clock silenced a whole group

**Found by:** the tester `ledger`, a model, in a random run of live daemons.

**How it showed:** The wall clocks of 13 daemons stepped ahead by 18 s five times in five seconds, and later back. None of them published in the 55 s that were left of the run.

**Cause:** Two equal steps in a row passed for a radio that keeps losing samples, so the device moved its clock with them, away from the signal. It did so in either direction. The solver dated each step by the moved clock.
A search found the signal again, but the move back to it renamed those dates into the device's future, and no evidence ends a step that is dated after it. So the outage lasted as long as the clock had been led astray: minutes here, and hours for steps of an hour.

**Fix:** A step is followed only if it is forward, and the count of the samples has fallen behind the host's steady clock as well. A wall clock never does that, and a radio that loses samples always does. The clock then never goes back with a step, so no step can be dated ahead.

| Seconds until fixes, after the last step back | Before | After |
|---|---|---|
| A lone simulated daemon, five steps of 18 s | About 72 | 2 |
| Five of -18 s | 28 | 4 |
| Three of 3 s | 7 | 2 |
| The 13 live daemons | None in the run | 2 to 4 |

**Tests:** `LiveHosts.HaveFixesSoonAfterTheWallClockHasSteppedAlikeAndBack` and `TimeSolver.FollowsEqualStepsOnly…`.

**Cost:** A library user whose hardware gives no `fell_behind_s` no longer has steady losses followed. Every host in this tree gives it for live samples.

**Wrong guess:** That a clock which is over 20 s off is never searched away from. Searches take the assistance's time by turns, and a daemon that was frozen for 30, 100 or 600 s recovered before this change too.

**Left:** There is no fix while the clock keeps stepping by more than 50 ms each second. A paused virtual machine shows the same step, so each needs new evidence from the signal.

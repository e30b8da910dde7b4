# One place that the signal had left hid another

**Found by** the gate, when a cheaper search redrew the noise of `JumpInATunnel.BreaksNoBoundIfTheAssistanceFollowsTheDevice`. A covered fix erred by 401 m inside a bound of 47 m.

**It was older than that change.** 2a8cfd6a passes on the test's seed 2, and breaks four bounds on seed 3.

**Cause.** A bound reaches each place that the signal may have jumped from, and three things name such a place: a move that the peers shared, the signal's track, and an assistance that follows the device.
`Hypothesis::left` held only the first of them that existed. After the tunnel the spoofed signal is strong, and a step of some tens of metres counts as a shared move. That place lies beside the false fix, and it displaced the assistance's, 400 m away.
The first guess was that `UnassistedRide` had dropped its place. A trace showed that it kept it on all eleven devices.

**Fix.** `left` is a list, and the bound reaches all of it.

The claims were still false, on 6 and 9 devices with seeds 2 and 3. With an assistance that follows, `SharedJump` excused any step of up to 100 m/s, whether or not the assistance had gone along. So that assistance gave less protection than a constant one.
Now it excuses a step beyond a train's only if the assistance made it too.

| Seed, with an assistance that follows | Bounds broken, and devices with false claims, before | After the list | After both |
|---|---|---|---|
| 2 | 1, 6 | 0, 6 | 0, 0 |
| 3 | 5, 9 | 0, 9 | 0, 3 |
| 4 | Not run | Not run | 0, 0 |

**Left.** In a search of 9 to 11 s, a train's ride and the noise's 300 m come near this liar's 400 m. That is the known issue of `open/eleven_in_a_long_tunnel*`. With a constant assistance, seed 3 of this scenario breaks one bound in that way.

**Tests.** `OwnSignalTest.APlaceThatPeersLeftLaterDoesNotHideTheOneBeforeATunnel` and `SharedJumpTest.AnAssistanceThatFollowsExcusesOnlyTheStepThatItMakesToo`. Each fails with its fix taken out.

# A hunt of five million fixes

The aim was no violation, and no false claim of a new kind, in three million fixes on new seeds. No bound was broken, but **two kinds of claim were false for the first time**.
Each hunt ran `canopy hunt --steps 3` on correlator signal.

| First seed | Commit | Threats | Scenarios | With a daemon's inputs | `faint_repeater`, `hop` | Covered fixes | Violations | False claims | Worst error over bound |
|---|---|---|---|---|---|---|---|---|---|
| 7100000 | ef1c6463 | All | 1,927 | 924 | 70, 69 | 2,782,280 | 0 | 34 | 0.98 |
| 7200000 | ef1c6463 | All | 1,272 | 622 | 42, 46 | 1,919,513 | 0 | 34 | 0.95 |
| 7300000 | 10dc7bee | Those two, `liars` and `partition` | 195 | 86 | 51, 44 | 218,904 | 0 | 0 | 0.51 |

| Seeds | What failed | Finding |
|---|---|---|
| 7100537 | Claim `ionosphere` | New: [a storm's edge](../bugs/storms-edge-taken-for-wrong-satellites.md) |
| 7100415, 7200016, 7200080 | A velocity | New: [false velocities](../bugs/wrapped-carriers-gave-a-velocity.md) |
| 7200354 | Claim `witnesses` | New: see below |
| 7200248, 7200437 | Claims `wrong_peers` and `no_repeater` | By their events, the known case of beacons that list a wrong peer and not the crowd. In the first most of the crowd is killed or 48 times too slow, and in the second it is cut off from the start |
| 7100141, 7100331, 7200334 | The link's budget | Beacons on 5 to 16 kbit/s with a cut, which fits the known issue. Not traced |
| 7100023 | The link's budget | Up to 40.4 kbit/s after a listed group's budget falls from 300 to 37.1. New, and open as `budget_falls_for_some_of_a_group`. Its first minute passes without `ranging.partners = 2`. It was traced no further |
| 16 seeds | Never worse than alone | Fifteen widen a bound, mostly to 10 km, as the known issues do. In 7100559 a device has no output in its first 66 s, which is a new known issue. None was traced |

## A witness behind its own queue

A device at the edge of a crowd has exactly ten neighbours, on a shared channel of 0.62 Mbit/s. The audit shows that one's grid took 1.19 s to reach it, and for three seconds the device then claims under ten witnesses.
The envelope's text allows a witness 700 ms with its queue, so the device is right. But the checker reckons that queue from the receiver's ten neighbours, and the world delays a datagram by the sender's, of whom most there have about thirty.
Reckoning by the sender everywhere would cover fewer fixes, so the envelope is unchanged. Only the judge of this claim now leaves out a neighbour whose own queue takes it past 700 ms, as the contract does.
Making the device count such a neighbour would have widened bounds for a witness that the contract does not know. `regressions/link/witness_behind_its_own_queue` holds the case.

## Steep storms are still not drawn

Without an all-clear, searches stop at 3.7 m a degree, which is what the bound covers where the ranges show nothing. Beyond that a violation is the known issue only if some calm sky gives the same ranges,
and a search has no test for that. So these hunts say nothing of steeper storms.

## A hunt for the newer claims

`sound_lever`, `without_peers` and the following of braking trains came after ef1c6463. This hunt was
`canopy hunt --steps 3 --size 800 --threats liars partition train ride hop felt_ride short_ranging repeater`. It is small, because it had under two cores.

| First seed | Commit | Scenarios | Covered fixes | `sound_lever`: checked, worst | `without_peers` | Violations | False claims | Worst error over bound |
|---|---|---|---|---|---|---|---|---|
| 7400000 | 6b9fb77a | 145 | 141,026 | 43,688, 0.85 | 1,169, 0.36 | 0 | 0 | 0.51 |
| 7410000, at `--size 600` | 3b4802d4 | 53 | 31,270 | 7,183, 0.89 | 20, 0.13 | 0 | 0 | 0.62 |

Of those scenarios, 74 and 17 had a daemon's inputs. Seed 7400048 passed a link's budget of 2.32 kbit/s, with 2.4 in its first five seconds. Seventeen devices start together by beacons at a loss of 60%, and one second
carries 1,025 bytes where the others carry 113. It needs none of the scenario's events, and passes at 3 kbit/s or at a loss of 2%. The [manual](../../docs/link.md#finding-neighbours) states that limit for budgets under 5 kbit/s.

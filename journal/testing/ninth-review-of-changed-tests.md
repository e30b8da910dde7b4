# Changed tests, from 182d96dd to 1c8733aa

The reviewer is a model that wrote none of the changes. It read each change to an existing test, fixture, checker and world model.
The audit's scenarios and `tools/safeguards.toml` are unchanged, and the envelope covers the same fixes.

## Weaker

| Change | What it let through | Now |
|---|---|---|
| `Dissent` and its six tests gave way to `PoolCheck` and `PoolByBeacons.*` | Several of the six required that a contradiction by the own signal lasts. No new test had a pool that is first confirmed and then contradicted: with that branch of `judge()` disabled, all 13 related tests that were run passed. [A wrong answer](breaking-the-pool-check.md) lay there | `open/heard_crowd_rides_under_a_repeater` must keep its bounds |
| `open/beacons_list_only_a_crowd_of_liars` became `open/guest_hears_only_liars` | Its faint receiver became a guest, so no test held the mended inputs | They are a regression again, for 18 s instead of 8. The 44 unheard devices are killed, so that their fixes do not count towards its least number |
| `Faults.BadRangingAndCarry…` asks for a median bound under 23 m over seeds 1 to 8, instead of under 25 m on seed 2 | The old limit failed, and so did a first replacement on seeds 2 to 4. A median over eight runs does not see three of them go bad | Three quarters of the bounds must also be under 45 m |

The old limit was no property of the product, since two of the eight seeds broke it before the change. The new one has 4% of slack where the old had 2%.
But the change did cost seeds 2 and 4 something, and this review did not show that to be noise.

| Median bound, m | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | All | Third quartile |
|---|---|---|---|---|---|---|---|---|---|---|
| Before, at dafad1e1 | 22.4 | 24.5 | 26.0 | 39.6 | 18.7 | 17.8 | 20.8 | 20.1 | 22.2 | 39.4 |
| After, at dfc9fe53 | 21.6 | 25.9 | 26.3 | 51.7 | 18.6 | 18.0 | 20.1 | 20.7 | 22.1 | 40.6 |

## The checker's count of witnesses

3389aec6 judges the claim `witnesses` less strictly on a shared channel, and the old judge was wrong. A witness has 700 ms with its queue, and `LinkEnd::transmit` queues a datagram by its sender's neighbours, where the judge took the receiver's.
On one run of `witness_behind_its_own_queue`, the old judge finds 6 of 12 such claims false and the new one none. Its highest count falls from ten to five, so it leaves out more than the one neighbour that the scenario's comment names.

The envelope still counts the old way. So a spoofed device could be covered while it rightly claims too few witnesses, and the check of its bound would then be the only guard.
Ten runs of that scenario with liars, and two with a spoofed device beside ten neighbours whose queues were long, broke no bound. None of them reached that case.

## The last review's mends

| Mend | Verdict |
|---|---|
| Only revoked devices' later claims of `witnesses` are left out | As strict as before any was excused, for all other devices. Its doctored case tries another device and an earlier claim |
| Each field of the status has its own names; `?` is read as an id only after `rot` | Stricter. The second has no doctored case |
| The field bench's driver drops requests again | With no hold, a request that finds no turn is dropped, as at ef1c6463 |
| `OpenTwin` compares every pair of peers | Stricter |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `…only_the_liars`, `…before_an_own_lock` and `witness_behind_its_own_queue` are regressions | Stricter. The first is now `…liars_beside_a_faint_signal`, and the second runs 5 s longer. No breach is allowed |
| `open/guest_hears_only_liars` allows 36 breaches where its parent allowed 25 | It is another case, of twice the length. Its worst error has the same ceiling |
| `RollCall.…StartsSlowly…` is split | Stricter. One half passes and gained a slower case, and the other keeps its ceiling |
| `RollCall.OpenANewcomer…` has a passing twin whose process is only busy | The stopped process keeps its workload, and still has no ceiling |
| `BeaconCrowd` and the simulator's handset end a busy device's call | It is the daemon's own class, and neither runs it for a stopped process. [Real daemons do the same](breaking-the-pool-check.md#what-held). Both assume that the second thread gets its CPU at once |
| `Guests.AmongADozen…` is an ordinary test | Stricter, with the same scenario |
| `AnchorRounds.MakeUpForALateStep…` | It follows the spaced requests. The limit of 999 ms now holds for each, and the last has a new limit of 23 ms |
| A forger among guests vouches for no ride | A harsher world |
| `OpenRequests` and `Schedule` take one more argument | No assertion changed |
| `PoolByBeacons.IsConfirmedOnlyWhile…` replaces `StaysConfirmedWhen…` | The old test was wrong, since what it required broke bounds. The new one also pins the fixes meanwhile, and the narrow bound's return |
| `Schedule.AHurriedDeviceRanges…` expects a lead of 0.2 s, not 0.13 | It follows the design, with the same tolerance |

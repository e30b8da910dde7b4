# Changed tests, from 35b4f9cc to 290db345

The reviewer is a model that wrote none of the changes. It read each existing test, fixture, scenario, claim and checker rule that changed, and each new twin.
It built and ran nothing, so the counts are the authors'. No test has another seed. The simulated world and the envelope are unchanged, and `tools/safeguards.toml` only gained five removals.

## Still weaker

**These check less than before, and no expected failure keeps the rest.**

| Check | Change | What must come back |
|---|---|---|
| The audit of a sound device by beacons | `wrong_peers` and `no_repeater` are [claimed only for a moved signal](../bugs/count-of-wrong-peers-claimed-by-beacons.md). That premise is true: the bound of a sound signal always covers a region that rests on no count. But the new claim `checked_pool` states the whole bound. It only repeats the rule `bounds`, and it satisfies `true_hypothesis` for every such device | A claim of the region that the own signal confirms, as the contract asks of every region that a bound rests on. That region is a test at about three deviations, and not at the fix's risk. The known issues name the gap |
| The checker's `some_answer` | It [failed lawful runs](../bugs/assessor-02-check-fails-lawful-missed-lines.md). It now excuses a `kill` or `pause` until 10 s after its end, and an uncovered device under `bad_assist` | Nothing, since the old rule was wrong. It is stricter under a mild `slow_cpu` or `sample_gap` |
| The oracle of `Revocation.IsFinal…` | It also accepts a lost generation that a device uses under a later key of the operator's. The old rule [demanded a bug](../bugs/steward-10-second-restore-starts-a-cancelled-generation.md) | It must foresee a chosen refusal, on which [five of 24 other sets of histories](../bugs/keys-05-second-reconcile-drops-the-keys-in-force.md) stop |
| `Reconcile.NeitherAdopts…`, given a thief's list with a key of its own | It expects a refusal, and then runs its old assertions on the record | The old case. Only its twin, the operator's own list, is an expected failure |

These are costs of true answers. Each keeps its old input and assertion as an expected failure, and the known issues describe each.

| Test | Was | Must hold now |
|---|---|---|
| `Open.ACrowdOnASlowLink…` | 40% available | 5%, which guards almost nothing. The run has 8%, and the floor was once 60% |
| `PoolByBeacons.OpenIsConfirmed…` | Eight narrow fixes | Five |
| `Floors.OpenShow…` | Two heights are named the low floor | Neither is named the high one |
| `Survey.AForeignClock…`, with starts 300 ms late | Dates within 0.1 s | Within 0.31 s |
| `Daemons.GpsdShowsTheFix…` | A position in gpsd after a restart | That only with `--peers`. The expected failure looks once, after four fixes, where the old assertion waited |
| `AmongAnchors.ADaemonRanges…` | Three stolen anchors at exactly 0.1 m are `inconsistent` | That at distances which differ. The old input is in the unit test `Anchoring.OpenStolen…` |

## Weaker, and restored

The reviewer reported these, and read each repair.

| Test | What had gone | Commit |
|---|---|---|
| `OwnPowerTest.TwoWrongSatellitesHideNoDeparture`, which is itself new | The whole test. Its replacement never asked that the region hold the truth, and its author had not listed the change | 219e4703 |
| `Daemons.GpsdShowsTheFix…` | The first start without `--peers` | 219e4703 |
| `some_answer` | Every uncovered device was excused, and no test owed an answer after a pause | 273dc320 |
| `Revocation.IsFinal…` | The new clause believed whichever key a device obeyed, even a thief's | 89cd8d3c |
| `EndedKeys.OpenASecondRestore…` | The assertion for a list alone, and its row | 89cd8d3c |
| `AmongAnchors.ADaemonRanges…` | The old input, which had failed | bf14c0cd |
| The README's row on failure constants | The words that it has no twin | bf14c0cd |
| `Survey.OpenExchanges…` | 29 of its 30 cases | c09b3d4a |
| Several rides under a repeater | The row and the expected failure, though [part of the bug is left](../bugs/several-rides-under-a-repeater.md) | c09b3d4a |

## Twins

| Twin | Are the inputs compared? |
|---|---|
| `twins/ten_under_a_liar_by_beacons` | Yes. Once a second, `OpenTwin` compares signals, assistance, heard peers and their ranges, and it requires like bounds. It takes a link with over 99% loss for none |
| That of `open/spoofed_pair_meets_a_crowd` | In part. The file has the keys of `pair_meets_a_crowd_later`, but no test holds the two equal. `Twin` compares only signal level, the number of neighbours and bounds |
| A thief's list, and the operator's from an older backup | No. Two tests build them by the same steps, so by reading they are alike |
| A roll under a slow clock, and a missed postponement | No. Two tests give the device the same two rolls |
| The rider of `Parties.Open…` | No. By geometry, it has the ranges of the standing device in the test before it |
| A barometer that reads 2.2 m low, a count that leaps, and a signer whose clock fell back | No. Each rests on an argument in a comment |

## Reversed, because they asserted a bug

| Test | Why |
|---|---|
| `FiveApart.OpenSeveralRides…` | Its input equalled a sound huddle's, which another test requires to be excluded. The new input hands over the answer, so `WideRepeater.IsNotExcludedByRangesFromBeforeFourRides` is what shows the fix |
| `bulletin_fuzz` | It required the shelf to keep an anchor under a member's id. The round trip is still checked, and so is all that the shelf holds |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `open/only_liars_on_time_other_systems` is deleted | Stricter: the regression runs the same seed with GPS alone, and allows no breach |
| `reflections_confirm_a_lying_pool` is in `unheard/` | Stricter: the same workload allows no breach |
| Expected failures of `RandomFaults`, `LinkMulticast`, `Doppler`, `PassingTrain`, `FailureValue` and `Guests` pass | Stricter, with the same inputs and limits |
| `LossyLink.Leaves…` failed at 74.4% | The system was changed, and the floor of 75% stays. Its author ascribes most of the rise to redrawn noise, with a mean of 81% over six seeds, against 84% before |
| `LiveHost` tells its client of suspends | The library does the same |
| The new `heights_test` has distances that differ | Its constants looked like a driver's for a failure. Its assertions are unchanged |
| The other fixtures | New arguments with the old defaults, and moved code |

# Tests that let a gain land

## The problem

At 2a8cfd6a a change that took `life/mall` from 10 to 62% was reverted because four tests failed. About 130 of 271 whole-run tests put a limit on one seed's figure, and any change of steering
redraws the noise. An improvement failed tests too: `expect_failure` failed once it held, so one test passed only between 19 and 20%, and fifteen open scenarios needed exactly one breach.
`./test quick` had no regression, and the whole of CI took 31 minutes.

## Rates and open bugs

| Option | Verdict |
|---|---|
| Convert all 130 tests to eight seeds | Eight times their cost, and each needs a proof that it still catches its bug. A test is converted only when it flips. |
| A limit of three standard errors under the mean, from the run itself | A noisier product would loosen its own limit. `over_seeds` prints the error, and the limits are constants. |
| A mean alone | One seed could lose every fix behind seven good ones, so each run has a floor too. |
| Eight seeds for every open scenario | 200 more runs. A file asks for it with `# most breaches on eight seeds`. |
| A mended bug passes silently | Nothing would ever guard the gain. It prints `MENDED`, which the summary repeats. |

The cost: a test that no longer reaches its bug is now reported as mended, and no longer fails. Whoever promotes it must see why it holds.

## The gate

CPU times are of a shared Xeon, by each test's own use.

| Part | Tests | Core-minutes |
|---|---|---|
| The quick tier, before the nine of `PassingTrain` left it | 2,065 | 17, with each test stopped at 20 s |
| The smallest nine tenths of the regressions, as written | 316 | About 40, from a sample of 68 |
| `promises/` with three systems | 20 | 1.2 |
| The safeguards | 20 removals | 1.3 |
| The linter | Each changed file | 0.15 to 0.35 |

The regressions are ranked by devices times seconds, so a new file needs no list. The largest tenth would add 70% to that part.

Ten fixes of the bug round were taken out again, one at a time. All are in `.cpp` files and still reverse cleanly. Only the tests near each were run.

| Fix | What fails without it |
|---|---|
| 5493c9f6, a vague place drowns a layout's proof | `ProveLayout.IsNotDrownedByOneVaguePlace` |
| 7a88e3f3, negative distances | `Ranging.RefusesImpossibleTimestamps`, `FailureValue.ANearPeerCostsOneRange` |
| 5ce924bf, a peer's fast clock | `FastPeer.IsNoFurtherAway…` |
| 18b7dd2c, noise for the ground's Doppler | `FellowRider.ThatHasLostItsSignal…` |
| 54144f46, a hurried peer and slow disks | `SlowCpu.AHurriedDevice…` |
| 68f7fbba, unnamed neighbours in the sound bound | `SoundBounds.AllowForALiar…` |
| ad521f27, a step of the oscillator | `Aiding.DoesNotUndoAStep…` |
| 732f8e60, a small group's guard | **Nothing:** not the four runs of `seven_riders_pass_for_a_crowd`, nor the gate's tests of `integrity` |
| c6285b3e, a flip with one partner | **Nothing** in the four runs of `walker_flipped_with_its_partner` |
| f9710f77, the level of departures | **Nothing** in the two `unheard/*reflections_confirm_a_lying_pool` |

So the gate catches seven. The three others pass their own regressions in the whole of CI too. Either later fixes cover the same case, or the noise has moved on; that was not traced.
I had expected the scenarios to be the strong guards. Every catch came from a test written in code, with an assertion on the mechanism.

## Cores of their own

460 tests were live by their suite's name. Timed alone, they use 388 s of CPU in 1,180 s, and about half never wait on a deadline. Those joined the gate, and two tests of the client that do wait left it.

| Option | Verdict |
|---|---|
| Reserve cores for the whole run | They would idle for most of half an hour. |
| Leave the other stages at idle priority, as before | They still take the caches, and the installation's real runs had a build beside them. |
| Move every other process of the run off some cores, only while such tests run | Chosen: 8 cores, 16 under the sanitizers, and 6 for the installation's runs. The installation then runs beside the simulations. |

The sanitized tests' need is an estimate, from [a daemon's cost](../bugs/ci-01-deadlines-under-the-sanitizers.md).

## A shorter CI

The [safeguards](safeguards.md) no longer build anything, the simulations no longer wait for the installation, and the linter starts with the largest files.
The linter's 936 files take roughly 270 core-minutes. Three ways to cut that were not taken:

| Option | Gain on one to three files | Why not |
|---|---|---|
| `-fdelayed-template-parsing` | 16 to 35% | It skips templates that nothing instantiates, so it is less strict. |
| The compiler's warning in place of `bugprone-reserved-identifier` | At most 14% | The two do not flag the same names. |
| Huge pages for `malloc` | 4% | Within the noise. |

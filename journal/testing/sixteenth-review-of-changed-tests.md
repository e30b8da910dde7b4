# Changed tests, from 8a684e8c on

The reviewer is a model that wrote none of the changes. It read each altered line of the tests, the tools, the checker, the hunt, the world and the simulator's counted costs.
Of the generator it read the correlator's noise and most of the sparse mixer, and relied on tests for the kernels. It did not review test files that are new.

## The ceilings of two unseen liars

[The old ratio](ceilings-of-unseen-liars.md) was wrong. Its error is the liar's offset, so it measured only how narrow a sound bound is. The first replacement compared distances alone, and excused them on any device.
Each fault below was planted in the outputs of `eleven_in_a_long_tunnel`, on its eight covered violations, and the three rules were applied to those by a script.

| Fault | Ratio of 8.6 | Distance of 400 m | The liar's place |
|---|---|---|---|
| None | Passes | Passes | Passes |
| Bounds a tenth narrower, which is a gain | Fails | Passes | Passes |
| Bounds of a quarter, which still hold the liar's place | Fails | Passes | Passes |
| Bounds of a twentieth | Fails | Fails | Fails |
| Half the offset | **Passes** | Fails | Fails |
| 300 m in height | **Passes** | Fails | Fails |
| 100 m to the side | Fails | **Passes** | Fails |
| The opposite direction | **Passes** | **Passes** | Fails |

The test now has the last rule: a broken bound must hold the place to which a liar has moved that very device. With the offset's sign turned, the real test fails. The counts of breaches are unchanged, and both are met exactly.
The third row is what any rule gives up if gains may pass. Such a bound is judged as every other is, by the truth in sound runs.

## Weaker, and made as strict again

| File | What had changed | Now |
|---|---|---|
| `sweep/regression_test.cpp`, and the two files in `open/` | See above | |
| `positioning/clock_kernels_test.cpp` | The kernels now return one extreme, so one draw checked one clock's lane, where all 32 had been | 400 draws, and each clock must win one |
| `device/shared_core_test.cpp` | The test of haste went with the haste. It demanded a reaction to four missed deadlines, and its successor allowed sixty | Four again |

## Still weaker

**A tenth of random and aimed scenarios have [Wi-Fi's ranging errors](wifi-ranging.md)** (`random_scenario.cpp`, `hunt/setting.cpp`). There `claims/judge.cpp` excuses every claim but the deadline, also those on which no range bears, and `hunt.cpp` does not climb on an excused one.
Bounds are still judged, in a harsher world. So a sweep or a hunt checks nine tenths as many claims as before. Excusing only the kinds that rest on ranges would win most of that back. No scenario file under test has changed its ranging.

**Counted costs fell again** (`counted_correlator.cpp`, and the device's own counts), so each fixed `slow_cpu` fault is milder. The scaled cases keep their load.

Three limits are lower. In each case a new order of ranging redrew the noise, and the old limit stays as an expected failure. The figures of other seeds are their authors', and the reviewer did not repeat them.

| Test | Before | Now | Evidence | With its bug restored |
|---|---|---|---|---|
| `ALooseRoomDoesNotWiden…` (`cluster_test.cpp`) | 25 m on one seed | 29 m on the mean of eight, which is 27.7, and 35 m on each | Over 48 other seeds both builds have a median of 28.5 m | Suspects keep their weight: 38.7 m, and it fails |
| `AStrongCrowdSleeps…` (`virtual_run_test.cpp`) | A mean of 400 ms | 320 ms. The floor of each seed and the waking in a fade are unchanged | Over 72 seeds, 362 ms became 337, so a loss is not excluded | Not tried |
| `FiveRidersWhoseListsMayLag…` (`open_test.cpp`) | 7% good on each seed | 3.5%, the same mean, and new floors on the sound rate that 8a684e8c misses | 8a684e8c also has two of 16 seeds under 7% | Not tried |

The mean of the last is 13.06% against a floor of 13, so the next redraw may well fail it.

## As strict, or stricter

| File | Verdict |
|---|---|
| `device/cpu_meter_test.cpp`, `epoch_plan_test.cpp`, `duty_cycle_test.cpp`, `deadline_test.cpp` | Each test of the deleted classes has a successor with its limits. The plan's tests are now handed the lateness that the schedule learned, and `shared_core_test.cpp` covers the learning. A host's lead of 0.13 s only moved from the device into the plan |
| `dsp/scan_test.cpp` | It delivers frames where it revoked them, and demands a fresh correlator's exact profile |
| `dsp/kernels/lane_cases.cpp`, `integer_cases.cpp`, `dsp/CMakeLists.txt` | The same tolerances, more cases, and the lanes have their sanitizers back |
| `generator/iq_test.cpp` | Three times the frames under the same limits, which sees a bias better. The generator's own scatter of Galileo's amplitude did grow |
| `daemon/status_test.cpp` | A diagnosis changed on purpose, and each side of its new condition is tested |
| `sweep/passing_train_test.cpp` | One seed became eight, with the old 100 narrow bounds on the mean and 75 on each. The other assertions hold on every seed. Without the vouched pool no fix is placed, and it fails |
| `promises/faults_test.cpp` | The floors of the slow disk rose, after [a mend of the system](../bugs/a-slow-disk-cost-a-faint-peer.md) |
| `sweep/pool_by_beacons_test.cpp` | Three expected failures became tests |
| `integrity/pooled_storm_test.cpp`, `separation_test.cpp`, `positioning/pool_check_test.cpp`, `relative_nav/parts_test.cpp`, `trial.cpp`, `world/scenario_test.cpp` | New interfaces, the same assertions |
| `integrity/leading_patterns_test.cpp`, `plan/plan_test.cpp`, `link/mock_cluster.cpp` | More instruction sets, assertions and faults |
| `tests/deadlines.txt`, `slow.txt` | Only new tests are named |
| `tools/audit/outputs.py`, `check/rules/line_rules.cpp` | An estimate is allowed on `no_fix` lines, and is a breach on others |
| `tools/test_arm.sh`, `test_install.sh`, `build_arm.sh` | They also try the library |
| `tools/safeguards.toml` | Unchanged. No safeguard left the code, and `refuse_repeats` has one more layer |
| `world/envelope.cpp`, `world.cpp`, `hardware/sensors.cpp`, `run/forger.cpp` | The same world unless Wi-Fi is chosen. A silent forger also withholds its pips |
| `hunt/threats.cpp`, and the rest of `verify/check/` | One more threat, and more figures |
| `scenarios/` | Unchanged |

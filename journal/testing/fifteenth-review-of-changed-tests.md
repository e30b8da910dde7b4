# Changed tests, from 2a8cfd6a on

The reviewer is a model that wrote none of the changes. It read each altered line of the tests, the tools, the checker, the claims and the world's sensors. Of the new generator it read the sparse mixer, and relied on its tests for the kernels.
The envelope is unchanged, and no scenario has another seed.

## Weaker, and made as strict again

| Check | What had changed | Now |
|---|---|---|
| The claim `confirmed_pool` | Its disc [grew to hold the sound bound](../bugs/sound-bound-claimed-about-the-pool.md). The old one is false in a storm, on 2a8cfd6a too. But it also grew without a storm: the worst ratio in `heard_crowd_rides_under_a_repeater` fell from 0.37 to 0.26 | The old disc is judged wherever there has been no storm, and the wide one is a further claim |
| The promise `sound_bounds` | A fix with a second pool named more peers, so it owed that bound less often | [The second pool is reverted](../position/sound-premise.md) |
| `VirtualRun.AStrongCrowdSleeps…` | 400 ms on one seed became a mean of 340, and 20 on each. 2a8cfd6a has 392 and 60 | The old 400 on the mean, and 60 on each |
| `Pilot.ShiftsMatch…` | 0.5 became 0.6, since its reference has another filter | Each shift must also match itself on the same filter, to 0.001 |
| `RecentFixes.ConfidenceFalls…Restart` | A fix with 5 of 9 peers is now capped after a restart. That mends a broken promise, and stays | The cap must leave 0.74 of 0.9, and only a restart may set it |

## Still weaker

`lane_kernels.cpp` is [built without the sanitizers](../signal/lanes.md), where the kernels that it replaces had them. Its author ran the tests of `dsp` once with them. A sanitized copy of that file, linked into those tests alone, would restore the check.

`Open.FiveRidersWhoseListsMayLag…` had a floor of 19% on one lucky seed, which now gives 16.3%. Over eight seeds 2a8cfd6a has a mean of 13.8% and a worst seed of 7.0%, and this build has 13.3 and 7.3%.
That loss is 0.4 of a standard error. The floors are 13% on the mean and 7% on each, so the first is under 2a8cfd6a's own. The old 19% is an expected failure.

## One seed became eight

| Test | Verdict | With its bug restored |
|---|---|---|
| `FewPartners.ANewcomer…` | As strict. 2a8cfd6a, built with this test, has a mean of 58.8 m and a worst seed of 130.8, which are the limits. The old 45 m is an expected failure | Peers asked in turn: 112 m, and it fails |
| `Faults.ASlowDiskCostsSignal…` | As strict. The old 0.8 is on the mean, which is 0.83 | The log's lag ignored: 0 on each seed |
| `PoolByBeacons.CannotCreep…` | Stricter | Without `Departures`, four seeds have wrong fixes. Seed 1 has none, even with denials off too |
| `lever_with_split_skies`, other systems | Stricter: a floor of 2 became a mean of 4, and each seed's claims are judged | Not tried |

## A kinder world, which stays

The simulated accelerometer [saturates on a start and a stop within one reading](../position/calm.md). With the old sensor, twelve hops of 30 or 50 ms make `felt_ride` false by 2.2 to 3.3, before and after the other changes. No bound broke, and the claims of calm held.
A real sensor saturates there too, and `docs/hardware.md` already told a driver not to average over that. So the old sensor was outside the contract. A driver that ignores that line is outside the claim.

## As strict

- The 20 removals of safeguards have the same suites, tests and promises.
- The tests that left the real-time tier still all run, among the simulations.
- The judge of `witnesses`, `--emptied`, the disputed lists and four floors are stricter. One of those, of `SoundBound.StaysNarrow…`, rose from 0.52 to 0.57 and ended at 0.53.
- The test of the generator's aliases allows 4.4% at 10 kHz, where the old window's droop allowed 6.1%. The transform's test moved, with a tighter limit.
- Counted costs fell, which makes each `slow_cpu` fault milder. [Scaled cases](scaled-cpu-faults.md) keep the old load.
- An expected failure that holds now passes. So does one that no longer reaches its bug: read each `MENDED` line before promoting it.

## Stored data and old daemons

Six real daemons of 2a8cfd6a were killed in mid-run, and three came back as new ones on the same data folders. All six pooled again within two seconds, and no promise broke.
`canopy log` prints an old log to the same bytes, and `check` and `report` read an old run. Old audit records do not replay, which the changelog now says.

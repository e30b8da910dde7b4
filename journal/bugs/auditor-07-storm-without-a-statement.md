# A storm broke bounds while no statement of the roof arrived

**Found by:** the tester `auditor`, a model.

**How it showed:** Under a storm of 7 m a degree, with GPS alone and a reflection, 235 of 272 fixes were outside their sound bounds. The roof's warnings reached nobody. The same happened before a roof's first statement, which the simulator hid by starting the roof 20 s early.

**Cause:** Without a statement a device fell back on the plain hypothesis, which holds 3.7 m a degree.

**Fix:** If the member list names a roof and no statement holds, the device covers a storm as if its ranges showed one. The simulated roof starts with the run again, and the hunt withholds warnings.
`storm_bench` chose how much. It drew 320,000 storms of 5 to 7.1 m a degree. The rates are for `life/station` from 25 to 40 s, on correlator signal.

| Evidence that is assumed | Broken bounds | Worst | Good fixes | Skies | Median bounds, m |
|---|---|---|---|---|---|
| None | 2,868 | 1.82 | 99.9% | 3 | 42 and 135 |
| 4: twice the slopes | 97 | 1.54 | 99.9% | 3 | 44 and 140 |
| 5.5: half the bend too (chosen) | 1 | 1.03 | 99.7% | 6 | 54 and 215 |
| 7: the whole bend | 0 | | 54.5% | 6 | 71 and 662 |

The hypothesis may fail in about 1 storm of 5,000, so the chosen row has room to spare.

**Test:** `regressions/signal/storm_whose_warnings_are_withheld`, and `storm_that_a_roof_measures` with the roof's start put back.

**Cost:** As above, while a statement is missing. In the bench, a calm sky with GPS alone has bounds within 75 m in 0 to 32% of its draws, where it had 19 to 96%.

**What failed:** Steeper slopes alone, which we had expected to be enough. Low satellites on the calm side of a storm fit no plane.

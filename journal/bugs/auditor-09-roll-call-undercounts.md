# The roll call's counts were outside the budget, and missed more often still

**Found by** the tester `auditor`, a model.

**How it showed.** Thirty devices used beacons at 30 kbit/s and 60% loss, and a fifth restarted every 10 s. In virtual time, 36 of 4,404 counts were false, where their risk of 1e-3 allowed 4.4. The checker passed the run.

**Cause.** There were four.

1. The risk was 1e-3, where all claims share 1e-7. It also took the least of up to 124 bounds as if they were four.
2. The neighbours' rate of beacons came from the crowd that had been found, and from the own budget. A new process has found few.
3. A neighbour that the list dropped after five lost beacons was neither listed nor hidden. We found this one by reading.
4. The checker excused any limit that stated a risk.

**Fix.** The counts share 1e-9, taken from the 4e-9 of the last rung. Each bound has a 148th of that.
A crowd is excluded only at its own rate on a witness's thinnest link: the count starts from 10,000 neighbours and comes down until it settles. Dropped neighbours count as hidden.
The pace of the calls keeps the old estimate, so the link sends what it did.

The checker now excuses only a rung below a higher count that is claimed. A rung's miss cannot fail a run, since the first is meant to be passed in 3 draws of 100, and the bound covers that case.

**Test.** `RollCall.NewcomersOnTheThinnestLink…`, `RollCall.NeighboursThatALoss…`, `DrawsOf300.TheCountsTheDrawAndTheThreats…` and `Claims.AMissOfOne…`. The scenario has no false count.

**Cost.** Good fixes at any age, on seeds 11 and 12 under one sky, with the day's other fixes of beacons:

| Scenario | Before | After |
|---|---|---|
| `life/station`, 50 s | 69.6, 71.6% | 69.6, 72.0% |
| `life/trainload`, 50 s with the train at 30 s | 84.6, 85.3% | 84.5, 84.8% |
| `life/stragglers`, 50 s | 77.5, 79.5% | 76.5, 78.1% |
| Twenty at 100 kbit/s, 60 s | 89.6, 89.8% | 84.3, 85.2% |
| 220 with fine assistance, 60 s, on seed 1 | 89.3% | 83.7% |

Nearly all of the loss is in the first 15 s, or 30 s for the 220. Among twelve hosts, a guest allows for a third wrong one during its first 25 s, and so refuses more fixes.
Six seconds after 200 start, the draw of 120 may hide 49. A newcomer among 40 at 100 kbit/s allows for 60 more after 22 s.

**What failed.** The roll call's design had expected such a risk to end every small group's pooling. It does not, because a longer listening makes up for it.
That is also the limit: a count is only of those who were in reach for its whole listening. Nothing bounds a crowd that came a second ago.
Giving the longest listening 40% of the risk gained that guest a second at most. Calling eagerly while the margin is wide gained the 220 one point, and cost a thin link peers. We kept neither.

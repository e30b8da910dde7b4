# Renewing a former crowd's credit

## The problem

By beacons, peers that remain after a crowd has gone rest on [the narrowest level that they have had beside its fifth](../bugs/crowd-04-a-train-ends-a-platforms-fixes.md). A fix that uses this credit counts fewer wrong peers, so it cannot renew it.
A tunnel ends the credit. The first epoch after it has few and poor grids, earns the next credit, and so set the bound for the whole stop. A ledger of the commute's wide bounds charged 6 points to this.

## The choice

A credit of over 65 m goes unused while the peers are about twice the former crowd's fifth. They then bound the pool beside that whole fifth, and each narrower level renews the credit.
Both ways give a true bound, so the two thresholds decide only its width. Taking the smaller of both in every epoch would need no threshold, but costs a second geometry and a second separation. It was not built.

These are any-age rates in virtual time on the correlator signal, with this change alone.

| Scenario | Seeds | Good, before | After | Sound, before | After |
|---|---|---|---|---|---|
| 18 riders, 8 to 20 s after a tunnel, who have left 20 behind | 1, 2, 3 | 14, 0, 6% | 83, 88, 84% | 100% | 99.5 to 100% |
| `life/commute`, from 30 to 220 s, audited | 21, 22 | 55.9, 53.2% | 57.2, 56.8% | 89.5, 90.2% | 88.9, 89.6% |

The sound rate probably fell because the sound bound then shared the strict geometry, with its larger count. The test is `PassingTrain.RidersRenew…`.

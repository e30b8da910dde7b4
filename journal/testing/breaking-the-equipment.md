# Trying to break the optional equipment

A model that had written none of it tried bulletins, anchors, the all-clear, guests and the duty cycle. It found no violation, false claim or crash. Its five smaller finds are `bugs/breaker-*`.

| Trial | Size |
|---|---|
| Random audited combinations, of at most about 16 receivers | 519 scenarios and 120,000 fixes. The worst error was 0.92 of a bound by anchors |
| `canopy hunt` | 41 scenarios |
| Real-time runs with all the equipment | 4 |
| Hand-started daemons on real multicast, with kills, torn bulletins, steps of the clock and a revoked signer | 4 runs, two of them checked against the truth |
| Bad files, keys and paths | About 45 |

Storms covered only the first 200 s of their rise, and nothing was aimed at the wiping of GPS bits.

Two finds are not mended or in the manual. The sample config reports `deadline_early` for good once it has a neighbour. And `canopy keys certify` can give a member an anchor's id, which only the next signing catches.

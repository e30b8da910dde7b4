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

Two more finds were mended later:

- The sample config reported `deadline_early` for good once it had a neighbour, since any usual radio's delay passes 70 ms. The problem is now named only while the device has no good fix. The test is `Diagnosing.ARadiosDelayIsAProblemOnlyWhileFixesAreNotGood`.
- `canopy keys certify` could give a member an anchor's id, because the operator's folder knew of no anchors. An anchor's id is now reserved there by a role, and signing demands it. A note from the signer would not do, since it may run on another machine. The test is `Bulletins.TheCommandRefusesVenuesThatWouldMisleadDevices`.

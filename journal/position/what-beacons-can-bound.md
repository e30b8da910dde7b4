# What beacons can bound

## The problem

The envelope's fifth counts neighbours that are dead or cut off, and no beacon shows those. The only count that is always true is that all peers may be wrong, which ends a station's good fixes.

## The design

| By beacons | What the bound rests on |
|---|---|
| Under ten neighbours | [No peer](../bugs/hunt-forger-among-the-isolated.md). After a possible jump, [not the own signal either](../bugs/auditor-04-seven-riders-pass-for-a-crowd.md) |
| Ten or more | A fifth of the listed and [the hidden](../bugs/auditor-09-roll-call-undercounts.md), as far as [the own signal confirms](confirming-a-pool.md) the pool |
| Ten or more that a larger crowd has left | The same, as far as [that crowd vouched for them](../bugs/crowd-04-a-train-ends-a-platforms-fixes.md) |

The tester's cases `auditor/03`, `05`, `06` and `13` had been mended by the own signal's check. They passed in virtual time before these changes.

## The older wrong answers

| Case | Mended | Cost | Test |
|---|---|---|---|
| Ten witnesses pass a device on a thin link unheard, with a chance of up to 1e-2 | Under 250 kbit/s a device cannot call enough of the ring, so it never excludes them | A small group on such a budget always states 10 km | `Census.ByBeaconsSilence…` |
| A liar begins in a tunnel, over a `--solo` device or a whole crowd | `UnassistedRide` covers the place that a following assistance leads to. Neither scenario then has a wrong fix, but their false claims remain | A ride in a tunnel during which the assistance goes wrong keeps a wide bound | `JumpInATunnel.*` |
| The flanks of a faint signal confirm a pool again from 240 m away | After a denial, only a confirmation within 70 m counts | None in good fixes, since a vaguer one gives none | `open/fainter_device_rides_with_a_repeaters_crowd` |

The open scenarios of the tunnel now have a constant assistance, as the daemon has by default. Their twins need no staged faults any more.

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

## Tried and reverted

Each is the whole cure of a wrong answer that stays open, and leaves a sound crowd at the daemon's defaults without good fixes. We measured that cost, at any age on seed 11, and did not run the open cases under them.

| Wrong answer | Cure | `life/station`, 60 s | `life/stragglers`, 50 s |
|---|---|---|---|
| | None | 74.6% | 66.1% |
| All of ten or more peers are wrong | 68a51149: no pool narrows a bound | 4.3% | 1.2% |
| A crowd is spoofed in a tunnel | 9cb39089: after a possible jump, all peers may be wrong | 54.0%, and none after its tunnel | 66.1%, without a tunnel |
| Some of a repeater's five go unheard | 8b74563f: five more may always be there | 74.6% | 1.4% |

Allowing for only one unheard device cost the stragglers a point. We left that out, since two go unheard for 4 s once in sixty times, and any four that may stand apart would have to prove their layout.
For `--solo`, the second cure would be 10 km after every tunnel. We did not build it, because it would make "never worse than alone" trivial to pass.

## An aimed search

All runs are virtual, with an audit.

| Cases | Runs | Result |
|---|---|---|
| One to nine peers under a liar or a repeater, at 3 to 30 dB-Hz, half with a restart | 14 | No wrong fix or false claim |
| A platform is moved by 25 to 1,000 m, before its train comes or as it goes | 5 | The same |
| Six to eleven of a platform turn wrong after the train, and all ride | 4 | The same |
| Eleven come under a repeater at their own place, and ride off with a device at 8 to 15 dB-Hz | 30 | Two have wrong fixes, both at 9 dB-Hz and 12 m/s. This is a known issue |

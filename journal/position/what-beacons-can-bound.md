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

Each is the whole cure of a wrong answer. At first we measured only its cost, at any age on seed 11. [The third has since been taken](#which-cures-were-taken).

| Wrong answer | Cure | `life/station`, 60 s | `life/stragglers`, 50 s |
|---|---|---|---|
| | None | 74.6% | 66.1% |
| All of ten or more peers are wrong | 68a51149: no pool narrows a bound | 4.3% | 1.2% |
| A crowd is spoofed in a tunnel | 9cb39089: after a possible jump, all peers may be wrong | 54.0%, and none after its tunnel | 66.1%, without a tunnel |
| Some of a repeater's five go unheard | 8b74563f: five more may always be there | 74.6% | 1.4% |

Allowing for only one unheard device cost the stragglers a point. We left that out, since two go unheard for 4 s once in sixty times, and any four that may stand apart would have to prove their layout.
For `--solo`, the second cure would be 10 km after every tunnel. We did not build it, because it would make "never worse than alone" trivial to pass.

## Which cures were taken

A cure stays out only if it leaves a sound station at the daemon's defaults without good fixes. These runs are virtual, on correlator outputs.

| Cure | Its open case | A sound `life/station` | Taken |
|---|---|---|---|
| 68a51149: no pool narrows a bound | The 26 false claims of `heard_crowd_rides_under_a_repeater` go. The guest's case stays | 4.3% by beacons. It does not apply to a list | No |
| 9cb39089: all peers may be wrong after a jump | All 36 breaches of `ten_under_a_liar_meet_a_larger_crowd` go | No good fix after the tunnel on seed 12, with or without a list. With one it had 92% | No |
| 4552f8a1: five may always go unheard | All 6 breaches go | 82.1% before and 82.2% after, on seed 12 | [Yes](../bugs/known-55-unlisted-fifth.md) |
| 1994efbb: no pool narrows a guest's bound | All 25 breaches go | It has no guests | [Yes](../bugs/beacons-list-only-a-crowd-of-liars.md#the-guest) |
| 5b3bb5ab: a solo device allows for a crowd | No breach is left | It does not run solo | [Yes](../bugs/scribe-01-solo-run-under-a-liar-in-a-crowd.md) |

## An aimed search

All runs are virtual, with an audit.

| Cases | Runs | Result |
|---|---|---|
| One to nine peers under a liar or a repeater, at 3 to 30 dB-Hz, half with a restart | 14 | No wrong fix or false claim |
| A platform is moved by 25 to 1,000 m, before its train comes or as it goes | 5 | The same |
| Six to eleven of a platform turn wrong after the train, and all ride | 4 | The same |
| Eleven come under a repeater at their own place, and ride off with a device at 8 to 15 dB-Hz | 30 | Two have wrong fixes, both at 9 dB-Hz and 12 m/s. This was [mended later](../bugs/a-confirmation-outlived-its-evidence.md) |
| At 25cd1400, eleven turn wrong or creep beside a device at 6 to 22 dB-Hz, with a restart, a partition or an outage, and half with a ride | 16 | No wrong fix. Three have one false count of wrong peers, under a move too small to show. That is a known issue |

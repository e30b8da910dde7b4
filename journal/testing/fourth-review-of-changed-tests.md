# Changed tests, from b367a66 to 303875db

A model that wrote none of these changes read every change to an existing test, scenario, ceiling, checker rule and world model.
Most verdicts come from reading. Each figure that has no other source is from one virtual run with the correlator, by both releases' programs.

Neither the world nor the envelope is kinder, and no device code reads the truth. The checker has three more rules: the sound bounds, the velocity and a single confidence that does not fall.
Most of what is weaker has one cause. Silence and a neighbour's power no longer count as evidence against a repeater or a liar. That mended broken bounds, and sound devices pay for it.

## Weaker, with no twin

| Change | Why it stays |
|---|---|
| The ceilings of `open/timely_by_chance_*` rose from 7, 7 and 4 to 9, 12 and 6. `other_seed` may also break "never worse than alone" twice by its sound bounds, which no twin could excuse | Late grids no longer clear a neighbour of a wide repeater. [A narrower true bound may exist](../position/repeater-test.md), so this is a regression and not a limit. At 303875db, `other_seed` fails even the raised ceilings, with 13 and 3 |
| `Open.StrongSatellitesCostAPool…` asserted that fifteen faint devices with GPS alone are available half of the time. It now asks that of the sound bound, and `Open.FifteenFaintDevices…` is an expected failure with no floor | Their places are too vague for the repeater's test. It is a known issue |
| The repeater's tests that asked for an exclusion by power or by waiting are reversed, such as `FaintNeighboursNeedNoFix…`. Each that asked for doubt still does | A rider's strong signal reads as faint. The repeater's entry has the cost in `abyss`, the corridor and the skylight |
| A minority near a repeater's antenna, and a few vague peers, share the fifth of wrong peers. The watch added its suspects to that fifth, as the envelope does | Adding them cost `abyss` all its good fixes. So here the bound's hypothesis covers less, and no test has both threats. A sweep of 15 seeds from 8100000, near 36 devices with a repeater over 40% and a liar over 17%, had no false claim in 7,383 covered fixes. That is no proof |
| `LiveCluster` forgives a lag that lasts 0.5 s beyond the stated delay, under any wall clock. It forgave one only while the wall clock was set back | The wall clock no longer enters a deadline. `LiveHosts.LetNoLagInSmallStepsAddUp…` limits the growth that passes unseen |
| `DeafDevice.AllowsNoMoreForItsPeersTimestamps…` asked for a deadline 49 ms after the window. Its successor, `StillAnswersBesideAPeer…`, accepts one 192 ms before the window's end | A wrong assistance could hide the peer's offset. The deadline is early, and still true |
| `Order.ADeadlineThatNothingBounds…` is deleted | Only a daemon of an earlier release, under a wall clock that is far ahead, sends such lines |
| An event's recovery is absent, where it was infinite, if no later 5 s has an eligible second | A figure and no promise. `--to` needs it |

## Weaker, with a twin and a known issue

| Change | Cost | Twin |
|---|---|---|
| Five silent listed neighbours may be under a repeater. `AHuddleThatFallsSilent…` is reversed | Eight strong devices are cut off at 20 s. From 35 s on, 280 of 280 fixes have a bound of over 1 km, where none had | `WideRepeater.FiveWhoseDatagramsAreAllLost…` |
| Ten silent ones may be witnesses. Two ordinary tests of the census and the own signal are expected failures | 10 km for as long as the list has them | `BriefWitnesses.OnThinLinks…`, which measures the link alone |
| By beacons, one passer-by may be all that shows of ten | A strong pair hears one for 4 s. Then 70 of 70 fixes have over 1 km, where 3 had | `regressions/liars/brief_witnesses_by_beacons`. No test compares their inputs |
| A backup that lacks an operator's key needs `reconcile`, and until then devices obey the lost key. Dates used to decide | `Keys.OpenANewOperatorsKeyReplacesOne…` | `Keys.ALostOperatorsKeyThatADeviceNeverSaw…` |

Three more tests are reversed by design. A thief's revocations outlast a new operator's key. A daemon does not use a list of 0.2.0 that revokes someone until it is migrated.
A radio's timestamps need a token or the driver's word. The last two have steps to upgrade.

## Restored

| Found | Now |
|---|---|
| The five silent neighbours, the passer-by and the backup had no expected failure, and the five had no twin | Each has its open case |
| Nothing tested that `revoke` and `certify` renew a pending roll of 0.2.0 | `KeyUpgrade.AnyCommandGivesAPendingRoll…` |
| `LiveCluster` forgave every pause of its radio, and a growing delay was tested only from 0.4 s up | Only a lasting lag is forgiven, and growth is tested from 15 ms |
| The twin of the confidence in concrete compared no inputs | It compares the confidence, the likely error and the satellites of both venues |
| A comment named a twin of the unlisted fifth that did not exist | `WideRepeater.ASoundHuddleThatNoOneJoins…`. It does not compare the inputs |
| The stalled reader's twin sent one byte an epoch | It sends 900, as NMEA does. It is no twin for JSON: with lines of 4,200 bytes, a stalled Linux reader's window fell from 105,472 to 95,232 in four epochs, and a prompt one's stayed |

## As strict, or stricter

- No test lets a device forget a revocation. Key files that 1bf3a5d and b367a66 wrote, and a sensor file of b367a66, are committed and read.
- The own signal's state of format 2 was never released: 1bf3a5d writes format 1, and b367a66 format 3. Its test could go.
- An expected failure names its reason, an open scenario lists what it breaks, and a run that owes no fix gives its reasons. Two runs give `silent`, which a hang would give too.
- Five scenarios left `open/` with their worlds unchanged. No floor of fixes was lowered, and no scenario's seed was changed.
- The cases of the deleted `StampClock`, `RequestBracket`, `HostClock` and `SuspendGuard` tests have successors. The tests of leap seconds moved to dates on which a new one is possible.
- Each edit in `tools/safeguards.toml` matches its source once.

`open/storm_behind_a_reflection` is new, breaks its bounds at b367a66 too, and has no twin.

## Not read

The bodies of most new tests, among them `SensorSimulation` and the successors of the clocks' tests, which were matched by name. The world's new files for transfers, used devices and ranging sessions.
Of the product, only the changes to the repeater's test, the census, the monitor, the keeper of time, the client's sequencer and the key folder were read, and no plain bug was found there.
No sanitizer, mutation or whole suite was run. `open/unlisted_fifth_under_a_repeater` uses a new key, and was not run at b367a66.

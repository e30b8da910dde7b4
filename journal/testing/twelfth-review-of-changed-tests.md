# Changed tests, from fb41720f to eb70dc82

The reviewer is a model that wrote none of the changes. It read each existing test, fixture, scenario, checker rule and part of the world that changed.
It built and ran nothing, so the counts are the authors'. No test has another seed or timing, and the envelope and `tools/safeguards.toml` are unchanged.

## Still weaker

**These had lost what they asserted, and no expected failure kept it.** Both have since been put right.

| Test | Change | What must come back |
|---|---|---|
| `FiveApart.AGroupBeyondTheOwnRanges…` | Deleted with [its false rule](../bugs/assessor-01-stale-chain-hides-a-repeater.md) | Its first assertion, and its second as an expected failure |
| The checker's `some_answer` | It [failed lawful runs](../bugs/assessor-02-check-fails-lawful-missed-lines.md), and now excuses missing ephemerides and any `slow_cpu` or `sample_gap` | A hang under a fault too mild to stop a start must fail |

These are costs of true bounds. Each keeps its workload, and its old assertion as an expected failure.

| Test | Was | Must hold now |
|---|---|---|
| `WithoutGps.LoneDevices…` with Galileo, and `…GalileoSeesAHiddenStep…` | 95% available | 45% and 80% |
| Five solo cases of `WithoutGps` | 90 or 95% available | That, or the row above, only with a fixed list. Without one, some fixes and true bounds |
| `Open.FiveRidersWhoseLists…` | 50% good fixes | 20%, and 90% available |
| `Collision` of `standing_after_the_witnesses` | The twin errs by two solo bounds | By 1.6 |
| `link/every_datagram_late` | Never worse than alone | At most 12 breaches, and none by sound bounds |
| `Guests.ThatOutnumber…` and `…AmongADozen…` | 95% and 90% good fixes | The same with a list. By beacons, only true bounds and claims |
| `WideRepeater.OpenTwoHuddles…` and `…OpenASoundHuddle…` | 55% good fixes, and five narrow bounds | Only true bounds and claims |
| Six tests of `PoolByBeacons` | Narrow fixes among peers within 15 or 40 m | Narrow fixes at 100 m. At the old radius, fixes of any width |
| `FiveApart.TwoThatTheLayout…` and `…SilentNeighbours…` | Four places exclude a repeater | Three do |
| `Anchors.TooFewDoNotWiden…`, which is itself new | A bound under 100 m | Anchors widen it by under 3%, which says little at 10 km |

The known issues describe each of these costs.

## Weaker, and restored

These had another workload in place of their own. Commit eb70dc82 runs both, and the reviewer read it too.

| Test | What had gone |
|---|---|
| Seven tests of `PoolByBeacons` | The old radius. Seed 453 was chosen at 40 m, and nobody has shown that it catches its bug at 100 m |
| `Guests.KeepTheirBoundsOnARide…` and `…WhenMost…` | The run by beacons, which passes |
| `WithoutGps.LoneDevices…` and `…GalileoFindsATime…` | Four cases without a fixed list, of which three pass, and the least number of fixes |

## Reversed, because they asserted a bug

| Test | Why |
|---|---|
| `Latecomers.*` | They let silence exclude a repeater's five. Five now always count, as `Unlisted.*` requires |
| `Census.ALateDatagram…`, and the windows of `LateSpells` | A late datagram may be an outsider's copy, and excludes none of the five |
| `AllClear.NarrowsTheBounds…` | It required narrower bounds without a roof than with a dead one. They must now be alike, to the same tolerances |
| `SurveyedReceiver.OpenAHeight…` | It asked for a refusal, since the statement was false. Now every statement must hold, over 1,000 wrong surveys |
| `Floors.AreNamedOnly…` and `…ShowTheBarometersOwnBias` | Five points required a guess, and one of those was wrong. They now require no name, and points nearby require one |
| `Keeping.AfterASuspend…` | It required no doubt across a suspend. The deadline and the doubt are each held to the same 1 ms |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `storm_that_looks_calm` is a regression, and six open scenarios are in `unheard/` | Stricter: the same workloads allow no breach. The six still run only as written |
| Their twins, and `SoloTwin` | As strict. The inputs are still compared, where no fix is wrong any more |
| The sweep and the hunt draw storms of 7.07 m a degree, and the checker judges missed rungs | Stricter |
| "Never worse than alone" and `Collision` take a solo fix of 10 km by its sound bounds | Without that, the wider solo bound would excuse the pool's |
| A simulated solo device gets its fixed list | A daemon has the same with `--peers` |
| `LiveHost` expects a driver's jitter, and `RemoteReaders` allows padding | The daemon does both |
| `Gpsd.Open…` kills the whole process group | Its old case is an ordinary test |
| Expected failures of `MovedSignal`, `LinkMulticast`, `LiveHostBehindADriver` and `PassingTrain` pass | Stricter, with the same limits |
| Two `Guests.SoonAfter…` pass | They keep their limits, but their fixes are now wide |
| `pilots_doppler_wraps` is back, and `Open` asks no fix of a file that breaks only `some_answer` | Stricter than no test. Only its copy in `open/` uses that |
| The other fixtures | New arguments, with the old defaults |

## After this review

Commit 515609a2 put the deleted `FiveApart` test back. It also made these changes, each with its old assertion as an expected failure. This note is by their author.

| Test | Was | Must hold now |
|---|---|---|
| `only_liars_on_time` with GPS alone | No false claim | [At most one](../bugs/open-false-lever-beside-timely-liars.md) |
| `Open.RidersHaveFixes…` | 40% available | 30% |
| `Open.ACrowdOnASlowLink…` | 60% available, and 15% good fixes | 40% available |
| `LossyLink.Leaves…` | 88% good fixes | 75% |
| Five solo tests of `Velocity` and `AbruptRide` | Their availability | The same, by the sound bound |

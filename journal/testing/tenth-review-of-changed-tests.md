# Changed tests, from a144a07f to 76e1c100

The reviewer is a model that wrote none of the changes. It read each existing test, scenario, checker rule and part of the world that lost or changed lines.
It built and ran nothing, so the counts are the authors'. The checker, the audit and the envelope excuse nothing new.

## Still weaker

Each lets through what it once failed. All but the last are costs of a fix, and what they asserted before is back as an expected failure.

| Test | Was | Must hold now |
|---|---|---|
| `late_unicasts`, `late_links_widen_the_bound` | Never worse than alone | At most 15 and 8 breaches, and none by sound bounds |
| `open/timely_by_chance_*`, `open/late_links_…_other_systems` | At most 2 breaches, and 1 | 24 and 8. The ceilings by sound bounds are the same |
| `lever_with_split_skies` with GPS alone | 20 fixes | 2 |
| `Open.ACrowdOnASlowLink…` | 60% good fixes | 15%, and 60% available |
| `Guests.KeepTheirBoundsWhenMost…`, `Guests.HaveTheirFixesBackSoon…` | 50% and 90% fix | 10% and 80% at the old times. The old limits hold for faults 10 s later |
| `RollCall.ACrowdOfAnySize…` | A margin under a third | Under a half for 40 and 200 devices |
| `LinkSample.ANewcomerAllowsFor…` | 8 wrong peers are allowed for after 22 s | At most 20 then, and 10 after 66 s |
| `Revocation.IsFinal…` | A device that was in order keeps its keys, and a restart changes nothing | The first is excused after a list with disputed generations, and the second if its spare files were damaged too. `Reconcile.OpenADeviceKeepsItsKeys…` has one such history, and nothing limits their number |
| `AllClear.NarrowsTheBounds…` | Within 5% from 46 to 50 s | Within 7% there, and 5% from 46 to 58 s. **No expected failure keeps the 5%.** Instead, no fix after 47 s may rest on a statement |

## Reversed, because they asserted a bug

| Test | Why |
|---|---|
| `PastWitnesses.ALateLinkMakesNone…`, `Latecomers.ALateVoice…`, and the other tests of lateness in `Census` and `PastWitnesses` | A few late datagrams excluded a witness, though they may be an outsider's copies of lost ones. It now takes 38 in a row. The pulse's tests went with the pulse |
| `AllClear.…WhichArePlainAgain…` | Plain bounds after the roof dies allow for too little storm |
| `SurveyedReceiver.GivesNoAllClearFromAPlace…` | It required warnings from a wrong survey. Now nothing may be signed, for two more errors too |
| `ArrivalClock.WrongRate…` runs 36 s, not 10 | Its inputs were those of a backlog of 1.5 s, which must not end the daemon |
| `Roles.ThatARestoredBackup…` | An id with two roles is revoked, where one role won |
| `Status.GivesBothBounds…`, `SensorLine.TakesADistance…` | An exact wide bound showed how far a device had moved, and indoor air is warmer than the standard's. They are as exact as before |

## As strict, or stricter

| Change | Verdict |
|---|---|
| The checker and the audit | Stricter. Both fail early lines. The checker also fails crashes and runs without an answer, owes a velocity again after a fault, and lets no claim excuse itself by a risk |
| `tools/safeguards.toml` | Stricter. Five removals must break their own promise. "Sync before send" is judged on a slow disk |
| A power cut tears whole pages, and the roof has no head start | A harsher world. `Damage` and `Log.StaysSmall…` keep their limits |
| A forger that spoils only bulletins is sound | More fixes are covered. It no longer marks its grids as confirmed, which every other forger still does |
| The simulator certifies a roof only with `bulletin.all_clear` | It follows the contract. `AllClear.NarrowsTheBounds…` has a roof that nobody hears |
| The simulated handset withholds a line whose deadline is not placed | The daemon does the same |
| `ten_under_a_liar…` and `solo_under_a_liar` have a constant assistance | The old workloads must now keep their bounds. Their false claims had lost their expected failures, which are back |
| Three open scenarios are regressions or ordinary tests, and eight have lower ceilings | Stricter |
| `BriefWitnesses.OpenByBeacons…` and `Keys.OpenANewOperatorsKey…` are ordinary tests | The first keeps its ceiling, and the census now allows for that chance. The second passes |
| Tests of keys expect dated terms | They follow the design |

Another model reviewed one later change. `AmongAnchors.ADaemonRanges…` put its stolen anchors at a distance of 0, which now means a failed exchange. At 0.1 m it is as strict.

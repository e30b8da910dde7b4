# The tests that were eased before ef1c6463

K37 and K38 list tests that were reversed or eased. Each old assertion was run against today's code, or traced to what replaced it.

| Old assertion | Today | What holds it |
|---|---|---|
| `LocalLink` receives a burst over 254 groups | Passes | It is back, as `LocalLink.ABurstOverManyGroups…` |
| `DeafDevice` has its deadline 49 ms after the window | Fails: 192 ms before its end | It is back, as the expected failure `DeafDevice.OpenAllows…`. The early deadline is the true one, since a wrong assistance has the same inputs |
| `Order.ADeadlineThatNothingBounds…` | Fails: the client writes an hour of `missed` | It is not back. No daemon since ef1c6463 sends such a line, which `DeafDevice.LeavesTheEpochToItsClient…` asserts. A cure would be code for older programs alone |
| `LiveCluster` forgives no lasting lag | Not run | The bug is the README's row on steadily late samples, with `Keeping.Open…` |
| `LinkSample.ANewcomer…` leaves none unfound | Fails | `RollCall.OpenTheMargin…`. The old count had a risk of 1e-3 |
| A device wakes at a bound of 60 m | Fails: it still sleeps at 63 m | It is not back. It pinned a constant of a duty cycle that is gone. The promise is that sleep costs no good fixes, and `SleepingCluster.KeepsItsFixes…` is unchanged |
| `Peers.DaemonsPool…` sends 350 datagrams | Not run | It counted greetings to absent peers, whose pace is no promise. The test now needs a greeting to each, messages received and no failed send |
| `Open.FifteenFaintDevices…` is available half of the time | Fails: never | It is an expected failure, and no floor can be lower than today's 0. `BlockedSky.StrongSatellites…` holds the old floor by the sound bound |
| `OwnSignalTest.OpenAFewWitnesses…`, `Census.OpenNeighbours…` | Fail | They are expected failures with their old assertions. Silent neighbours may be witnesses |

A reviewer also feared that `run_solo` in `reacquire_test.cpp` had dropped the need for a fix to be on time. It has not: each of its runs must pass the checker, which fails a late fix.

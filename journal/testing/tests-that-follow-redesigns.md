# Tests that keep up with redesigns

## The problem

Five parts were about to be redesigned at once, and the tests had four weaknesses that would have hidden mistakes.

| Weakness | Change | What it found |
|---|---|---|
| An expected failure accepted any failed assertion, and an open scenario any broken promise under its ceiling | Each names its own failure, and each scenario the promises that it breaks | When the sound bounds became a promise, the storm's scenario showed a new kind of breach that its ceiling of 90 had room for. |
| Eight regressions asked for no fix in some runs, with a comment that nothing checked | Such a run lists the reasons that its seconds must show | Five of the 16 excused runs gave 45 to 951 fixes, so their comments were no longer true. They now owe the usual twenty. Two runs are silent throughout, since their devices never prove the time. They now say so, and they test little. |
| The source had no assertion | `CANOPY_INVARIANT`, in builds with tests | The redesigned parts state their invariants with it. The older ones have none yet. |
| The removal of safeguards was not in CI, and its list could go stale unseen | It is a stage of `all` | See below. |

## Invariants only in builds with tests

A release could check them too, as TigerBeetle does. But a daemon that stops gives no fix to anyone, and a peer's datagram reaches much of the core. Input is judged by errors of its own in every build.
`assert` would have done, but it is tied to `NDEBUG`, which also turns on Eigen's checks of every index.

## The safeguards in the time that CI has

Each removal ran a whole suite, and the suites of `device` and `link` hold clusters that take many minutes. A removal now names the tests that must notice it. That is stricter, since no unrelated
failure can stand in for them. The stage waits mostly on one core, so it runs beside clang-tidy.

## The quick tier

It is a list of slow groups, in `tests/slow.txt`. A limit on each test's measured time would need no upkeep, but would choose other tests on each machine.

## Not done

- **Pooling the floors of fixes over seeds.** It would end some flips of marginal scenarios, but it lets one seed lose all its fixes behind two good ones.
- **A precompiled Eigen.** clang-tidy reads the same compile commands and cannot read GCC's precompiled headers.

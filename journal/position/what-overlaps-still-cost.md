# What overlapping venues still cost

## Problem

The narrowings of the bound were each made against one or two shipped scenarios. To see whether they carry over, I wrote four scenarios of
overlapping venues with trains, partitions, restarts and liars (`scenarios/overlaps/`), and nothing was tuned on them.

## What they showed

Good fixes on samples. The old figure is e6ce5a8 under sky 101, and the new one is 2440d40 over four skies that include it.

| Scenario | Before | After | What is left |
|---|---|---|---|
| `terminal-on-wifi` | 0% | 87% | Mostly the `satellites` level; not traced |
| `mall` | 82% | 88% | Availability fell from 98.5 to 89% |
| `platform-and-train` | 85% | 90% | The reach of a ride while the train leaves |
| `stadium-exit` | 73% | **41%** | Bounds of 10 km |

I expected the parts, the ladder and the smaller messages to compound everywhere. They did where the link was the limit. I had not expected
the own signal's monitor, rewritten to fail closed, to take back more than they gave.

- In `stadium-exit`, seven liars among 146 devices begin at 34 s. From that second until they end, about 140 sound devices state over 1 km under
  `own_signal`. The liars are a twentieth of the neighbours, well inside the fifth, so none of that width is needed.
- In `mall`, 19 devices restart at 40 s. They fix within 3 s, but state over 1 km under `own_signal` until 55 to 58 s. Newcomers do the same. The same
  restart in one venue of 30 recovers in 4 s.

My guess for both is the watch for a wide repeater: liars are strong and apart, and so is some of the atrium, and a link that carries a sample
needs fewer than five of them to hold a repeater possible. I read this from the outputs second by second, and did not trace it in the monitor.

## Why it was left

The device's code had been frozen so that the searches and the audit would judge what was kept. Closing a hypothesis sooner is the kind of change that
most needs those searches, and a wide bound is safe. The two scenarios are the cases to start from.

## What should have been done

The scenarios existed long before the freeze, but were run only at its two ends. Each change was measured on its own targets, and no target had
liars in a crowd. A scenario that is kept out of the trials protects against tuning only if it is run before the design is fixed.

[The trace](liars-in-a-crowd.md) later found the watch at fault, though not for the reason that I had guessed.

## What came of it

The guess was right in part, and [liars in a crowd](liars-in-a-crowd.md) has the trace. This time I drew 32 ordinary workloads at random before any change: two or three
overlapping venues of unlike size and strength, a random link, and one to three mild faults. Sixteen were open to those who changed the code, and sixteen were not.

The first sixteen averaged 67% good, far under every shipped scenario. Two of them had no liar at all, and still stated 10 km for the whole run, because a weak venue could not range a
stronger one beside it. One had a false `lever`. After the first mends (51004ff) the same sixteen were at 80%, and the unseen sixteen at 93%. The unseen ones had not been run before,
so that figure shows no gain, only that the level carries over. On samples at 336bb73, `stadium-exit` is 95% good and `mall` 98%.

A random draw of ordinary days found more loss in three minutes than the aimed searches did, since they score wrong answers and not wide ones.

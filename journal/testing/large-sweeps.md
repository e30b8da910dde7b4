# What each large sweep found

## Problem

The goal is no violation in 10 million fixes of fresh random scenarios. Sweeps of half a million had come out clean several
times before the first large one, so we expected it to pass. Each row is 2,000 or more scenarios on seeds never used before.

| Commit | Fixes | Scenarios that failed | Violations | Causes |
|---|---|---|---|---|
| 9630fef | 12.1 million | 6 | 55 | Repeaters (2), being carried (2), code sidelobes, satellites that were not there |
| 6989cc8 | 12.1 million | 2 | 5 | A newcomer without a grid; devices carried off and blind |
| d45aac2 | 11.9 million | 3 | 5 | A false lock on two satellites; one device misplaced after clocks stepped; a late fix after a step back |
| c6dd6bb | 11.8 million | 3 | 19 | Repeaters that led each other (2); a step of every clock within vague assistance, which made lines late |
| d214e04 | 11.8 million | 1 | 5 | Too-long ranges among peers in a line |
| 28c521b | 11.4 million | 0 | 0 | |
| d3b32c4 | 4.1 million; stopped when the audit found a fault | 0 | 0 | |
| 936e720 | 11.5 million | 0 | 0 | |

## What we learnt

None of these was a tail of the noise. Every one was a state that the bound's model does not contain: a wrong lock, a
wrong place among the peers, a wrong time, or a repeater trusted. Widening the Gaussian terms would have fixed none. Each
fix names a witness that must be present before a fix goes out, and most failing scenarios are kept in
`tests/verify/sweep/regressions`.

The rate of failing scenarios fell from 6 in 2,000 to between 1 and 3, with new causes each time. That is
the mark of a long tail of kinds, not of one last bug. A clean sweep would bound the rate of the rest at about 3 in 2,000
such scenarios. It would not show 1e-7 for each fix.

Two fixes cost good fixes. Holding the bound open for five seconds after the own grid is gated out costs about 0.05 points
in a station, and 1.4 with the worst echoes. Requiring each subframe, when assistance time is worse than 50 ms, costs
3 points there, and delays a newcomer's first fix by up to 12 s.

One root cause was not found at first ([it was a fold](../position/unseen-rides.md)). After most clocks stepped back 48 ms, one device sat 55 m off in its own layout for ten
seconds, with a stated error of 4 m. We suspect that the others' sky positions were biased while their whole milliseconds
were wrong. Its own grid now covers the case, once at 0.96 of the bound.

## Two guards that failed

In the fifth sweep, devices whose ranges were all 18 m too long sat about 30 m beside a line of peers. We read this as the
excess passing for a sideways place, which the geometry's linear term for a bias does not reach. Two guards in the device
were tried. Each added the distance from the line, up to 30 m, to the bound.

| Test for a line | Violations, from 5 | `station-20` good-fix rate |
|---|---|---|
| The device lies over 6 median deviations off the peers' main axis | 2 | 99.8% to 99.2% |
| The thinnest of 18 directions by median deviation, with a ratio of 4.5 | 1 | 98.8% to 94.2% on another seed |

Neither removes the fault, and both cost ordinary halls, so neither was kept. It was [fixed in the geometry](../position/biased-outsiders.md).

## Aimed search in place of more sweeps

A random sweep costs nine CPU-hours and found one to three kinds. So we stopped sweeping and searched: scenarios written against
one assumption in the code, `--focus` on one kind of fault, and `--near` on whatever came close to its bound, round after round.
That found over twenty kinds; see [outsiders](../position/biased-outsiders.md), [rides](../position/unseen-rides.md),
[witnesses](../position/witnesses.md) and [clock steps](../signal/clock-steps.md). A ratio of 0.85 often had a violation within two rounds.

The sweep at 28c521b was clean, yet that commit broke bounds by up to 7.6 times in scenarios that we built afterwards. A clean sweep
says that failures are rare among *these* scenarios, and no more.

On the same 160 random scenarios, the guards up to 72ef6af took the good-fix rate from 41.7% to 41.4% and availability from 81.0% to
79.5%. The lowest tenth of confidence went from 1.4 points too sure to 5.2 points too modest. Our guess was the allowance for two peaks, which
counts as expected error though many such fixes are sound. But among the scenarios with steps back the gap is under 2 points, so if that is
the cause, it fires without a step. We did not trace it.

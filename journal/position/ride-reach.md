# A ride's reach as a claim that holds

## The problem

The own window dated a ride by its last blocks that stood 3 deviations over what a ride would leave. Once reaches were checked against the truth, that
failed in three ways. A deaf device passed the test on noise, since it made many tries, and overrode the ranges' true 70 m. A ride that stopped again
before the window's end left no trace at the end. And a ride of 20 m/s keeps a third of the satellites, which passed for all. The 14 m after the window had hidden the last
two, and a window that reaches the fix takes that margin away.

## A test for each speed and direction

Each block now gives a likelihood ratio for each of 48 rides, and Markov's inequality bounds the chance that a true ride's blocks add up
to more than a limit ([the manual](../../docs/derivations.md#rides) has the rule). These are median reaches in metres, from the blocks of about 200 windows for each row:

| Variant | 15 to 20 dB-Hz | 10 to 15 dB-Hz |
|---|---|---|
| Each block's power capped, so that no burst can vouch | 23, as a mean | 90, as a mean |
| No cap | 20 | 52 |
| The pilots turned back by the window's common frequency offset. Chosen | 14 | 36 |
| The same, with a correlation of 0.94 between blocks in place of 0.9 | 16 | 39 |
| That, with a limit of 3.5 in place of 5.5 | 16 | 36 |
| That, with a limit of 19 | 22 | 71 |

The cap was my own mistake. It cut only the term that speaks for the signal, which cost 0.06 in each block of each pilot: as much as a weak pilot gives.
The reference's frequency error mattered more than I had guessed. The pilots' correlation over four blocks was 0.33 with it and 0.62 without.

A limit of 19 would make the reach hold at a fix's whole risk, even if a ride started in every second. No weak device could then date a ride at all. The
limits follow the threat table's prior instead. In 14,000 fixes under rides of up to 100 m/s that started and stopped every 4 s, the worst was 0.74 of its claim.

## Weak devices need fresh ranges

The honest test, and a reach by the ranges that is true for any group of riders, together took `deep` from 97 to 78%. Its own windows left over 57 m open in a fifth
of the epochs, and the ranges 66 m.

More evidence from the own window was not to be had. But the ranges were old only because they were spread evenly: the newest that a peer could report were
0.3 to 0.5 s old at the fix. The hardware's limit is on the count in a second, so they can come in a burst.

| Ranging, in seconds of the window | Mean reach by the ranges | `deep` |
|---|---|---|
| Even | 66 m | 77.8% |
| 0.43 to 0.78 | 51 m | 97.0% |
| 0.54 to 0.74 | 46 m | 98.3% |
| 0.56 to 0.66 | 66 m, from a few untied devices | 98.0% |

A burst for everyone widened the station's bound from 33.6 to 35.4 m, and cost `two-decks-slow-mesh` 4 points. I did not trace why. Only a device whose own window
usually leaves over 20 m open ranges in a burst (71d8a47).

## What the checked claims then found

| False claim | Cause | Change |
|---|---|---|
| 29 m against 12, with no ride | The layout gave a walker 53 m/s for one epoch. The window excludes rides from its own reference's velocity, not from the fix's | The difference adds to the reach |
| 25 m against 5 | A pool of two. The own grid's power overrode the own blocks, which showed the ride | The power shows no more of the own grid than its blocks do, and has 3.3 deviations of margin in place of 2 |
| 20 m against 12, ten seconds into a ride | A strong device looked at the wrong velocity. Slices on a Doppler sidelobe were left out and gave no evidence, and the other levels had sunk to what was left | The blocks' quarters give each carrier's true power, and every track counts (e995904). I made both changes at once, and did not test them apart |
| 52 m against 51 | A fade of 4.4 dB ended as a ride of all began, so the pool held its usual power | See below |

No comparison with earlier epochs can exclude the last. I tried three ways:

| Option | Verdict |
|---|---|
| Distrust a power that has risen | In 17efaa4. It misses just the case that matters, where the two cancel. |
| Look for single satellites that have risen, as those across the way must | The highest stood 1.7 deviations up in the failing epoch, and 3 to 5 in calm ones. Dropped. |
| Remember the power from before the fade | Not built. Every faded pool would pay 55 m for as long as the fade lasts, and a device that starts in one has no memory. |
| Each grid states the change of its power from third to third, and peers pool that (76e4268) | Chosen. It costs six bits, and fired in none of 3,000 calm fixes. The same run's worst was 0.49 of its claim. |

# A sound bound that rests only on its own premise

## The problem

In a crowd that the link cannot carry, errors were 3 m and `sound_bound_h_m` was 120 to 350 m. A trace of the bound's terms named the geometry.
Only [a pool of ten or fewer](sound-bound.md) had a geometry of its own for the sound bounds. A larger one used the strict geometry, which doubts the own signal and counts the census's wrong peers.
A device that hears 22 of 78 neighbours must count 16 as wrong, and nothing is then left to orient the layout.

## The first trial made a false claim

It trusted the own signal, and counted a fifth of the *pool* as wrong. In the regression `liars_turn_an_annex`, `sound_lever` was then false by 1.6.
The gate leaves the annex's liars out of the pool, so the fix names only sound peers, and the sound bound is owed. But the liars' sky positions have turned the layout, and they are far more than a fifth of that small pool.
The premise speaks of the peers that a fix *names*. The geometry rests on more peers than those.

Naming them too would have made the claim true, but only by owing the sound bound less often. It was not built.

## The design

`bound/sound_premise.cpp` counts who can still have misled the layout:

- the peers outside the pool whose sky positions the layout or its rotation has used;
- the peers whose ranges are all too long or have lately changed, since ranges stay in use after a fault has ended.

The bound allows for that many, or for a fifth of the pool if that is more, and for no more than the census does. The fifth is a margin for blocked paths and for wrong ranges that do not show.

The premise also says that no peer of the pool is wrong. So none loses its weight, and the lever is the real one, where the strict bound takes the longest that the wrong peers could leave. That is one flag, `Faults::pool_is_sound`.
The sound geometry has its own entry point, which cannot store a proof of the shape for later strict bounds. A new claim, `sound_ride`, holds its ride's reach against the truth.

## Each choice by itself

The share of fixes whose sound bound is within 75 m, in the last 8 s of each scenario of `scenarios/hard/`, shortened, with seed 301 on correlator signal. All columns were computed from the same epochs.

| | `turnstiles` | `slow-evening` | `arcade` | `office-block` | `tall-library` | `racecourse` |
|---|---|---|---|---|---|---|
| The strict geometry | 1 | 21 | 55 | 59 | 24 | 7 |
| Every placed peer outside the pool counts, and peers lose their weight | 46 | 82 | 75 | 73 | 48 | 18 |
| The same, but the pool keeps its weights | 57 | 82 | 79 | 73 | 51 | 22 |
| **Only outsiders with a sky position count** | 72 | 82 | 82 | 73 | 51 | 22 |
| A fifth of the pool, which is the false claim | 77 | 82 | 83 | 73 | 51 | 24 |
| The third row, with the own ranges trusted | 65 | 82 | 80 | 73 | 50 | 22 |
| The third row, with doubtful ranges counted | 57 | 82 | 79 | 73 | 51 | 22 |
| Nobody wrong, as a ceiling | 82 | 82 | 83 | 78 | 57 | 31 |

Counting doubtful ranges costs nothing, so it stays. The own ranges stay in question: trusting them gains in one scenario, and the sound bound is owed again as soon as a fault of the own radio ends, while its ranges are still in use.
An earlier trial that counted nobody broke a claim by 1.19, under blocked ranges alone.

## Checks

In 48 written scenarios, wrong ranging or a lie ended in mid-run, or went on among peers without grids, in a hall or an annex, and a third had a ride. No claim was false, and the worst `sound_lever` was 0.93, where the strict `lever` was 0.76.

## Rejected: a second pool, with the peers that the repeater test sets aside

Among 80 strong signals with late echoes, a few always lie off the layout, and the test for a repeater then sets aside everyone near them. In `hard/racecourse` that was over a fifth of the grids in 30 to 55% of the fixes.
The sound bounds assume no repeater, so they may rest on all grids. A first trial made a second whole fix whenever any peer was set aside and the sound bound passed 65 m, and added the two positions' distance. It cost about 35% more CPU there.

A trace of two seeds showed where such a fix brought the sound bound within 75 m.

| Set aside | The first sound bound | Fixes | Brought within 75 m |
|---|---|---|---|
| Under a fifth | 75 to 100 m | 211 | 10 |
| Under a fifth | Over 100 m | 48 | 0 |
| A fifth to a half | 75 to 100 m | 251 | 72 |
| A fifth to a half | Over 100 m | 68 | 6 |

So the second pool (ad452525) was made only in the third row's case. It had one geometry and one separation, about the fix's own position, and no choice of position, no hypothesis of wrong peers and no check of the pool.
On seed 302 from 8 s, the sound rate rose from 61.5 to 64.4%, for 0.6% more CPU. The good-fix rate is 0 either way, and no position or strict bound changed.

It was reverted. A fix that names more grids owes its sound bounds less often, and the further grids were just those that looked wrong. No bound may cover less than it did, and the gain was three points in one scenario.
The loss of cover was small in practice. With 8% of a smaller `racecourse` under a repeater or lying, 84 fixes had a second pool, and in none did it add the first wrong peer.
To bring it back, derive a level that holds whichever of the further peers are wrong.

## What it gains and costs

One seed (311) of each shortened scenario from 16 s, on correlator signal. "After" has the sound geometry and [the repeater test's new try](odds-by-residuals.md), and nothing else. Both ran side by side on a busy machine.

| | Good before | After | Sound before | After | CPU |
|---|---|---|---|---|---|
| `turnstiles` | 0 | 0 | 2.9 | 82.4 | +2% |
| `slow-evening` | 11.7 | 10.4 | 27.1 | 88.3 | +1% |
| `arcade` | 0 | 0 | 52.9 | 73.6 | +5% |
| `office-block` | 1.6 | 2.1 | 51.7 | 66.9 | +6% |

Timed by itself, the second geometry takes 1 to 3 ms, which is 1.5% of a run of `life/mall`, and under 4% of `arcade` or `office-block`.
To make it only where the strict one passes 40 m, in place of 25, would save about a third of that and lose 3 of 383 sound seconds that it wins. But it would widen those bounds by 4 to 8 m, so the threshold stays.

An audited hunt of 44 scenarios with 38,000 fixes had no false claim. The worst `sound_lever` was 0.90, in a fix whose strict `lever` was 0.89. Few of those bounds were narrow.
Eight smaller copies of `racecourse` under a repeater, liars or wrong ranging had 72 fixes by a second pool, and no false claim.

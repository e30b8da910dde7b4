# A ledger of lost seconds

## The problem

Errors were 3 m and bounds 80, and nothing said why. A fix named the hypothesis behind its strict bound only, `canopy plan` showed two causes over eligible seconds, and every study of the bounds began
with a patch that traced their terms. An operator could not learn what to install, and a change could not be aimed.

## Options

| Option | Why it was taken or left |
|---|---|
| A trace of every term, as the studies had | It is the most exact, but it is a second output that real daemons would not keep, and it breaks with each change of the bound. |
| Causes from `--audit`'s claims | An audit costs disk and CPU, so the large runs have none. |
| **Two more words in each fix** | `sound_bound_h_hypothesis` and `bound_cause` add about 60 bytes to a line of 5 kB. The checker needs no device code, the counts add up over machines, and an app can show the cause too. |

The ledger lies in the rider's tally, so it is merged by venue, group, machine and sky with no code of its own, and each column adds up to what its rate lacks. Tests hold it to that.

*Forced* is kept narrow: only a doubt about the own signal, or a pool that could all lie, among under ten true neighbours. Both have twins. The storm of a lone device is near its limit too, but it has no twin, so it counts as slack.

## What it cannot say

- A bound is the smallest of several levels, and the ledger names that one. In `turnstiles` the pool's geometry is hundreds of metres, so the own grid sets the sound bound, and the seconds go to `ionosphere` and `ride`. The cure lay in the pool.
- The level beside a ride includes the geometry's allowance, so `ride` holds some seconds that a better layout would win.
- A device that has not found the time names no epoch, so the phase of a cold start's wait is only `silent`.

## The ledger of 2a8cfd6a

It was taken at b49966ba, which computes the same bounds. Figures are points of the seconds with signal, in virtual time on the correlator signal, with one seed and one sky each. The four largest causes are shown.
`lines` has scale 0.0034 and seed 5801, from 30 s. `mall` (90 s, from 40), `commute` (from 30) and `stragglers` have seed 6101. The hard scenarios count from 16 s, but `pilot` from 30 and `racecourse` from 8.

| Scenario | Good | Sound | Lost by the strict bound | Forced | Lost by the sound bound |
|---|---|---|---|---|---|
| `lines` | 59.6 | 92.7 | ride 25.4, peers/crowd_too_weak 6.5, own_signal/repeater_possible 3.7, waits 1.5 | 0.9 | ride 2.1, ionosphere 1.8, geometry 1.6, waits 1.5 |
| `mall` | 11.8 | 91.6 | ride 80.5, waits 4.5, peers/pool_unchecked 1.3, peers/crowd_too_weak 1.3 | 0.0 | waits 4.5, ride 3.1 |
| `commute` | 56.2 | 92.1 | ride 24.5, peers/crowd_too_weak 9.2, own_signal/no_crowd 4.7, waits 1.8 | 4.7 | ionosphere 3.5, waits 1.8, geometry 1.3, ride 1.0 |
| `stragglers` | 51.2 | 92.4 | own_signal/repeater_possible 32.2, ride 8.9, waits 4.5, ionosphere 2.4 | 0.0 | waits 4.5, ionosphere 2.0 |
| `pilot` | 0.0 | 94.8 | own_signal/repeater_possible 100.0 | 0.0 | ionosphere 5.0 |
| `slow-evening` | 19.5 | 32.8 | ride 63.6, own_signal/repeater_possible 9.5, own_signal/weak_signal 4.2, ionosphere 1.8 | 0.0 | ride 55.6, ionosphere 8.6, satellites 1.9, no fix: unconfirmed 0.6 |
| `turnstiles` | 0.0 | 0.3 | own_signal/repeater_possible 98.3, waits 1.2 | 0.0 | ride 40.2, ionosphere 33.4, satellites 21.9, system 2.4 |
| `arcade` | 0.0 | 49.2 | ride 62.6, own_signal/repeater_possible 31.1, waits 3.9, own_signal/weak_signal 1.9 | 0.0 | ionosphere 25.0, ride 11.7, geometry 5.3, waits 3.9 |
| `quick-looks` | 21.8 | 81.0 | ride 64.0, waits 11.4, peers/crowd_too_weak 2.0, missed: no line 0.5 | 0.0 | waits 11.4, ride 6.2, ionosphere 0.6, missed: no line 0.5 |
| `ferry-terminal` | 30.9 | 51.2 | anchors 50.9, ride 10.7, own_signal/repeater_possible 3.0, geometry 2.6 | 0.1 | ionosphere 21.4, anchors 15.1, geometry 9.2, waits 1.3 |
| `office-block` | 0.0 | 18.1 | own_signal/repeater_possible 49.4, ride 33.3, ionosphere/weak_signal 5.7, own_signal/weak_signal 5.7 | 0.0 | ride 46.5, ionosphere 17.8, geometry 8.8, satellites 7.5 |
| `tall-library` | 1.9 | 26.0 | ride 52.7, own_signal/repeater_possible 23.6, geometry 11.2, ionosphere 9.4 | 0.0 | ionosphere 41.7, geometry 22.5, ride 7.3, satellites 2.5 |
| `racecourse` | 0.0 | 15.8 | ride 62.5, own_signal/repeater_possible 12.9, own_signal/weak_signal 11.7, ionosphere 6.7 | 0.0 | ionosphere 28.3, ride 27.4, satellites 16.8, geometry 11.7 |
| `quiet-halts` | 0.0 | 46.4 | own_signal/no_crowd 90.7, own_signal/just_started 6.4, own_signal/repeater_possible 2.9 | 90.7 | ionosphere 50.3, satellites 1.6, geometry 0.8, ride 0.6 |

## The ledger of 8092210d

`lines` is the same run as above. The others are means over skies from 1101 on, as [the figures](../../docs/figures.md#beside-the-last-release) give them, so they are other runs than above.

| Scenario | Good | Sound | Lost by the strict bound | Forced | Lost by the sound bound |
|---|---|---|---|---|---|
| `lines` | 76.2 | 94.5 | ride 11.0, own_signal/repeater_possible 3.5, ionosphere 2.8, peers/crowd_too_weak 2.6 | 0.9 | waits 1.5, ionosphere 1.5, ride 1.3, geometry 0.9 |
| `lines`, with accelerometers | 81.4 | 94.8 | ride 5.2, own_signal/repeater_possible 3.8, ionosphere 3.1, peers/crowd_too_weak 2.3 | 0.9 | waits 1.5, ionosphere 1.5, geometry 1.0, ride 1.0 |
| `mall` | 62.9 | 93.9 | ride 29.8, waits 4.9, peers/crowd_too_weak 1.1 | 0.0 | waits 4.9, ride 0.9 |
| `mall`, with accelerometers | 80.3 | 94.2 | ride 12.5, waits 5.0, peers/crowd_too_weak 1.2 | 0.0 | waits 5.0 |
| `commute` | 73.1 | 94.2 | ride 17.5, own_signal/no_crowd 4.5, waits 1.9, peers/crowd_too_weak 1.0 | 4.5 | waits 1.9, ionosphere 1.4, ride 1.1, geometry 1.0 |
| `commute`, with accelerometers | 84.6 | 94.5 | ride 5.6, own_signal/no_crowd 4.5, waits 1.8, peers/crowd_too_weak 1.1 | 4.5 | waits 1.8, ionosphere 1.4, geometry 1.0, ride 0.8 |
| `stragglers` | 63.8 | 93.9 | own_signal/repeater_possible 19.9, ride 8.8, waits 4.9, ionosphere 1.6 | 0.0 | waits 4.9, ionosphere 0.7 |
| `life/station` | 93.1 | 95.6 | waits 2.8, peers/crowd_too_weak 1.9, ionosphere 1.1 | 0.0 | waits 2.8, ride 1.0, ionosphere 0.6 |
| `pilot` | 8.0 | 99.4 | own_signal/repeater_possible 84.8, ride 7.1 | 0.0 |  |
| `slow-evening` | 11.2 | 74.9 | ride 70.8, own_signal/repeater_possible 11.8, own_signal/weak_signal 1.7, ionosphere 1.4 | 0.0 | ride 23.4, no fix: unconfirmed 0.7 |
| `turnstiles` | 0.0 | 87.2 | own_signal/repeater_possible 98.1, unlucky_sample/crowd_too_weak 1.2 | 0.0 | ride 6.5, geometry 3.1, ionosphere 1.5, satellites 0.7 |
| `arcade` | 0.0 | 72.6 | ride 61.8, own_signal/repeater_possible 34.5, waits 2.9 | 0.0 | ionosphere 9.9, satellites 7.2, ride 5.1, waits 2.9 |
| `quick-looks` | 59.5 | 87.7 | ride 27.5, waits 9.9, peers/crowd_too_weak 2.2 | 0.0 | waits 9.9, ride 2.1 |
| `ferry-terminal` | 42.0 | 84.7 | anchors 47.2, ride 6.4, own_signal/repeater_possible 1.6, waits 1.4 | 0.4 | geometry 5.6, anchors 4.3, ride 1.9, waits 1.4 |
| `office-block` | 9.2 | 70.0 | ride 68.2, own_signal/repeater_possible 16.6, peers/pool_unchecked 3.6, geometry 1.6 | 0.0 | ride 13.2, ionosphere 7.9, geometry 6.5, satellites 2.4 |
| `tall-library` | 0.8 | 55.9 | ride 66.3, own_signal/repeater_possible 21.4, geometry 9.8 | 0.0 | ride 14.5, satellites 12.4, geometry 12.0, ionosphere 4.4 |
| `racecourse` | 0.1 | 49.3 | ride 39.7, own_signal/repeater_possible 29.9, geometry 6.3, peers/pool_unchecked 6.3 | 0.0 | ride 16.1, geometry 15.5, satellites 14.4, ionosphere 3.7 |
| `quiet-halts` | 0.0 | 38.8 | own_signal/no_crowd 82.5, own_signal/just_started 6.4, own_signal/repeater_possible 4.4, peers/crowd_too_weak 3.7 | 82.5 | ionosphere 36.9, satellites 12.4, geometry 4.7, ride 3.7 |

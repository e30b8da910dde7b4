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

# A rider's figures, and their baseline

## The problem

The good-fix rate skips a device's first 10 s and a run's first 30 s, and counts a tunnel against the device. So it hid the wait at a stop, which is what a rider notices.
The contract defines three figures for that. The checker now gives them, and the plan and the report take them from it.

## Decisions

| Question | Choice | Why |
|---|---|---|
| When does a wait begin? | At the true instant, from `age_s` or from the end of the event in `run.json` | The truth has whole seconds, which would be up to 1 s off against a target of 3 s. |
| How are waits kept? | As counts by the millisecond | The checker's histogram rounds up by 0.4%, so 3 s would read 3.01 s. Both merge exactly over machines. |
| What does `--to` do to a wait? | It limits the start only | Cutting a wait short would make it infinite. |
| Waits over skies | The median of each sky's percentile, as the contract has it | That hides a dead sky, so the plan also gives the longest wait, the infinite ones and the worst sky. |
| A fix that states no sound bound | It is taken at `bound_h_m` | Early run folders are still checked, and leaving the field out gains nothing. |
| Which peers excuse a broken sound bound? | Only the senders of the fix's grids | The contract also excuses a peer whose ranges were used, but a line does not name those. Excusing every neighbour would leave the promise unchecked in any crowd with one liar. The audit's claim was already this strict. |

A separate script of 30 lines worked the figures out from `outputs/` and `truth/` of one `commute` run. It agreed in every count, rate and percentile, for each venue and three spans.

The sound bounds held in 71,000 fixes of a short sweep, a hunt and variations of one scenario, which is little. The open scenario `storm_of_eight_deviations` breaks them in 15 fixes whose
`bound_h_m` holds. The audit already counted those fixes as false claims.

## The baseline

At commit 40ac5521, whose devices are those of b367a66. Skies 1 to 4, correlator signal, virtual time. No promise was broken. Each row is

```sh
canopy plan scenarios/life/NAME.toml --signal correlator --no-solo --skies 4 OPTIONS
```

| Name | Options | Row of the table | Figure | Baseline | CPU, s |
|---|---|---|---|---|---|
| `station` | `--to 30` | all | Waits from cold | 14.0, 15.0; 3 of 169 never end | 480 |
| `stragglers` | | all | Waits | 38.5, 74.5; 3 of 64 never end | 310 |
| `commute` | `--from 30` | venue train | Waits at the stops | 11.0, 27.0; 19 of 300 never end | 3,440 |
| `commute` | `--from 30` | venue train; all | Any-age rate | 69.2%, worst sky 64.1%; 75.8% | |
| `late-night` | `--from 100` | venue riders | Sound rate | 49.9%, with an any-age rate of 0 | 690 |
| `weak-start` | | all | Waits from cold | Not measured | |
| `mall`, `wide-mall` | `--from 40` | venue shoppers; all | Waits; any-age rate | Not measured | |

Waits are the median and the 90th percentile, in seconds. Under one of the four skies, `station` had no good fix at all in its first 30 s. One seed would not have shown that.

The last three were dropped for their cost on a shared machine. These scenarios take 25 to 40 ms of CPU for each device-second, so 16 skies of `commute` take about four CPU-hours.

`journey`, at its own seed, has an any-age rate of 41% and a sound rate of 54%. Its train waits 17 and 23 s at the stop.

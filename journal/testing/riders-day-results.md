# A rider's day and large crowds, with all redesigns together

Each design's entry has what it gained alone. These are the results together, at 8ea807cc, on skies that no one had used. [The manual](../../docs/figures.md#at-the-daemons-defaults) has the method.
Waits are the median and the 90th percentile. No run broke a promise. The runs of `crush`, of the large crowd and of overload did not audit their claims.

| Figure | Target | Measured | What holds it back |
|---|---|---|---|
| `station`, waits from cold | 7, 10 | 8, 8 | Not traced since the roll call |
| `weak-start`, waits | 15, 30 | 14, 15 | |
| `stragglers`, waits | 10, 20, none over 30 | 11, 13, longest 28 | Not traced since the roll call |
| `commute`, the train's waits | 3, 5 | 5, 8.5 | The time must be [read again after a tunnel](../signal/time-through-a-tunnel.md), and at a busy stop the riders first [look at the platform's velocity](../position/what-a-rides-reach-costs.md) |
| `commute`, any-age rate | 88% | 85.6%; the train 88.8% | The small stations state 10 km |
| `mall`, shoppers' waits | 5, 10 | 7.7, 10.1 | A newcomer's first fix takes about 7 s |
| `mall`; `wide-mall`, any-age rate | 90%; 72% | 91.3%; 71.7% | Few partners in the wide one |
| `late-night`, sound rate | 75% | 36%, and 27% at 08e03ce5 | Fixes come within 5 s. Their sound bounds have medians of 68 to 118 m, in three skies that we read |
| `crush`, any-age rate before and after | 95%; 95% | 91.9%; 97.6% | Not traced |
| `crush`, the arrivals' waits | 8, 15 | 9.8, 11.7 | Not traced |
| 2,000 without a list, waits | Within 2 s of a list | 10, 15, where 60 devices have 5, 5 | Not traced. The run with a list was not made |
| CPU for each device at 2,000, over that at 60 | 1.5 | 1.42 | One virtual run each, of the first 16 s, with the world's CPU included |
| One venue of 200 on 8 cores | 99% | 93.3 to 96.0%, and 0 at 08e03ce5 | [Coarse bounds](../system/bounded-epoch.md) |
| 320 devices on 8 cores | 50% good, 5% missed | 82 to 98% and at most 1.1%; 43% and 53% at 08e03ce5 | That is 60% more than the 200 that they serve at 99%, and not two thirds |
| The 200 that stay, from 5 s after that load | 99% | 98.7 to 99.4% | |

## Hand-started daemons

`bench/host/field` gives each daemon a network namespace whose only link is a tunnel, and passes the IP packets through the world's link. A bridge would have had no reach, delay or loss, and so no train that leaves a platform.
The sky is that of the present, since a live daemon reads the wall clock. The simulator then runs the same sky and seed on samples.

| The train's waits at its three stops | First | Second | Third |
|---|---|---|---|
| Hand-started daemons | 8, 10 | 5, 7 | 4, 6 |
| The simulator | 5, 9 | 4, 6 | 4, 5 |
| Seconds until half of the riders' gpsd have a position | 6 | 4 | 4 |

That is one run on a busy machine. An earlier one found what virtual time hides: cold starts took up to 12 s longer than in the simulator, and the daemons said that they were short of CPU.
[The decimator repeated its frames](../bugs/search-05-decimator-repeats-its-frames.md) under the new searches. Cold starts of the crowds are now within 2 s.

## Seen and not traced

- Two daemons that never pooled were [traced later](../bugs/a-pair-never-agrees-on-its-rate.md).
- With a churn of one a minute, twenty `stragglers` had an any-age rate of 16%, with bounds of 14 km. That was before the roll call, and was not run again.
- A failure of `no_coasting` was [traced later](../bugs/world-signal-reaches-into-a-tunnel.md).
- `tools/audit_promises.py` makes invalid ports from sparse ids, and `field_bench` does not tell its daemons of a scenario's `link.kbit_s`.

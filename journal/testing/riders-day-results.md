# A rider's day and large crowds, with all redesigns together

## The latest figures

These are of 5ebaecb6 with the change of b1f13035, which landed after some other commits. The skies are those from 1101 on, on correlator signal with no optional equipment, and no design was chosen by them.
Waits are the median and the 90th percentile. No run had a violation or a false claim. The target is over 16 skies, and **the three large scenarios have fewer,** since a sky of each takes four to six minutes of CPU.

```sh
canopy plan scenarios/life/commute.toml --signal correlator --no-solo --first-sky 1101 --skies 8 --from 30
```

`station` has `--set duration_s=30` and `weak-start` has 45. The malls have `--from 40`, and `late-night` has `--from 100`.

| Figure | Asked | Measured | Worst sky | Skies | Cause and attempt, if missed |
|---|---|---|---|---|---|
| `station`, waits from cold | 7, 10 | **7.5**, 8 | 9, 9 | 16 | Six steps of an epoch each. [A deeper first round](../signal/a-crowds-first-round.md) gained half a second |
| `weak-start`, waits from cold | 15, 30 | 12, 13. Of 993 waits, 7 never end | 27, 28 | 16 | Met. [Its slow skies](../signal/a-crowds-first-round.md#a-faint-crowd) are traced |
| `stragglers`, waits | 10, 20, none over 30 | **11**, 12, longest 23 | 11, 13 | 16 | The count of latecomers lasts eight epochs. [Earlier hails](../signal/a-newcomers-seconds.md#starting-that-count-sooner) meet the target, but overload a large crowd's link |
| `commute`, the train's waits | 3, 5 | **4, 6**. Of 600, 3 never end | 6, 16 | 8 | A finder's turn, the search, the time, and a window with pilots. [Two changes together](../signal/following-a-braking-train.md#both-together) give 3, 4 at one stop, and cost CPU and an unproven risk |
| `commute`, the train's any-age rate | 88% | 90.0% | 80.2% | 8 | Met. The [baseline](riders-figures.md#the-baseline) of 69% was the train's |
| The same with the stations | | 87.6% | 82.7% | 8 | The quiet station's four devices have 15 to 74% |
| `mall`, shoppers' waits | 5, 10 | **6.9**, 9.2 | 7.3, 9.5 | 5 | Five steps of an epoch each. [Four options](../signal/a-newcomers-seconds.md#what-we-tried) were built, and one is kept |
| `mall`, any-age rate | 90% | 91.0% | 89.6% | 5 | Met |
| `wide-mall`, any-age rate | 72% | 73.5%. Of 704 waits, 43 never end | 71.0% | 5 | Met |
| `late-night`, the riders' sound rate | 75% | 88.0%. Their any-age rate is 0 | 80.0% | 16 | Met |
| CPU from a cold start to the first fix | 0.9 s | At most 0.54 and 0.60 s | | 2 | Met |

The CPU is that of each of 40 real daemons in the first 9 s of `station`, by when all had a good fix. On the first of those seeds, b367a66 spent 1.14 s in 15 s and had no fix.
Under its worst sky, the geometry's term spoils 4% of the train's seconds, against 0.3 to 0.7% under three others. We did not trace that sky further.

| Apart, on the same first skies | Skies | With it | Without |
|---|---|---|---|
| An accelerometer: the train's waits in `commute` | 3 | 4, 7 | 4, 6 |
| An accelerometer: the train's any-age rate | 3 | 91.1% | 91.4% |
| IQ samples: `station`, waits and any-age rate | 4 | 7.5, 8; 77.0% | 7, 8; 78.3% |
| IQ samples: `stragglers` | 4 | 11, 12; 90.5% | 11, 12.5; 90.2% |

So the accelerometer [still gains nothing here](../position/accelerometer.md). The other rows were not run with it again, nor on samples.

### Hand-started daemons, again

One run of `bench/host/field/compare.py` each, on 8 cores of a busy machine, which also made every device's samples. No promise was broken.

| The train's waits | From cold | First stop | Second | Third |
|---|---|---|---|---|
| `commute`: 74 daemons | 17, 29 | **6, 11** | 5, 6 | 5, **9** |
| The simulator | 8, 9 | 3, 7 | 4, 8 | 3, 4 |
| Seconds until half of the riders' gpsd have a position | 15 | 5 | 4 | 4 |
| The train alone, with one empty stop: 25 daemons | 9, 13 | 4, 6 | | |
| The simulator | 9, 11 | 4, 7 | | |

The whole scenario misses the 2 s that were asked. Its any-age rate was 71.4% against the simulator's 80.2%, and the busy station's cold start took 26 s against 11.
The cores were four fifths busy, and 85 of the run's 106 devices said at some time that they were short of CPU and searched less. With the train alone none said so, and the waits are the simulator's.
That control also lacks the platforms, so it points to the CPU and does not prove it. The searches [were made cheaper](../system/same-answer-for-less.md) for this before. A run of the whole scenario on more cores is still owed.

## Earlier figures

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

### Hand-started daemons

`bench/host/field` gives each daemon a network namespace whose only link is a tunnel, and passes the IP packets through the world's link. A bridge would have had no reach, delay or loss, and so no train that leaves a platform.
The sky is that of the present, since a live daemon reads the wall clock. The simulator then runs the same sky and seed on samples.

| The train's waits at its three stops | First | Second | Third |
|---|---|---|---|
| Hand-started daemons | 8, 10 | 5, 7 | 4, 6 |
| The simulator | 5, 9 | 4, 6 | 4, 5 |
| Seconds until half of the riders' gpsd have a position | 6 | 4 | 4 |

That is one run on a busy machine. An earlier one found what virtual time hides: cold starts took up to 12 s longer than in the simulator, and the daemons said that they were short of CPU.
[The decimator repeated its frames](../bugs/search-05-decimator-repeats-its-frames.md) under the new searches. Cold starts of the crowds are now within 2 s.

### Seen and not traced

- Two daemons that never pooled were [traced later](../bugs/a-pair-never-agrees-on-its-rate.md).
- With a churn of one a minute, twenty `stragglers` had an any-age rate of 16%, with bounds of 14 km. That was before the roll call, and was not run again.
- A failure of `no_coasting` was [traced later](../bugs/world-signal-reaches-into-a-tunnel.md).
- `tools/audit_promises.py` makes invalid ports from sparse ids, and `field_bench` does not tell its daemons of a scenario's `link.kbit_s`.

# A fleet's health in one place

## The problem

Metrics could only be scraped, one device at a time, and a phone cannot be scraped. An operator needs good fixes, waits and their causes by venue, from a million devices that are often offline, without learning where any rider goes.

## The options

The first four were counted, not built.

| Option | Series for a million devices | Why not |
|---|---|---|
| Remote write of the scraped metrics, by device | Over 100 million | With a venue label, each series is also a rider's track. |
| A few counters under a random id for each run | About 20 million, and new ones at each start | A run's id still ties a journey's venues together. |
| Pushgateway | The same | It keeps the last value and adds nothing up. |
| A collector of our own, or StatsD's | Few | One more server to ship. StatsD has neither TLS nor an answer. |
| **Counts as samples of shared series** | Venues × about 30 × 32 lanes, for each release | Chosen. It needs only Prometheus, with its window for samples out of order. |

Prometheus then does the adding, with `sum_over_time`. Two samples of one series in the same millisecond count as one. With *n* devices under one label, a period of 300 s and 32 lanes, that loses *n* / 19,200,000 of the samples.
The same rule makes a repeated request harmless, so a report whose answer was lost is sent again byte for byte.

| Choice | Why |
|---|---|
| The server's `Date` dates the samples | The window for old samples hangs from the newest one that Prometheus has. One phone whose clock is a day ahead would shut out the fleet. Asking costs an empty request, which also shows that the device is online. |
| Counts are dated when sent, and kept for an hour | True dates would come too late for recording rules, and would tell when a rider was where. A week's counts in one sample would look like today's trouble. |
| Nothing on disk | It would be a list of the venues visited. The price is that an app which is paused while offline loses its counts, so venues without a network are undercounted. |
| No venue by default | A venue is a coarse position, and the proxy sees the sender's address. |
| The status is sampled once a second | A searching device has no outputs to count, and its wait matters most. |
| protozero, and libsnappy loaded at the first push | protozero is only headers, where libprotobuf needs generated code. A device that does not push needs no new library. |

## Measured

| Trial | Result |
|---|---|
| `push_load`, 100,000 reports over 30 venues, to Debian's Prometheus 2.42 | 11 samples and 298 bytes each. None refused, and 0.016% lost, where the formula gives 0.017%. Prometheus took 0.25 ms a report and 125 MB, and summed them in 0.7 s. |
| The same for a million, by proportion and not run | About one core, without the empty requests and the proxy's TLS. |
| 24 real daemons of `equipment/bulletins` with `--push-venue auto` | Prometheus counted 588 good seconds, and their outputs held 591. The machine's disk happened to be stalled, and `log_failing` led the causes at once. |

The tests put each of the dashboard's queries to Prometheus. Grafana was not at hand, so the file has never been opened in it.

## What is left

Reports are not signed, since Prometheus could not check them. A hostile client of the proxy can spoil the figures, and only a collector of our own could stop that.

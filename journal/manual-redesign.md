# A manual of half the size

## The problem

At commit ef1c6463 the manual had 43 pages and 73,371 words, by `wc -w`. Each mended bug had added a sentence, so the central pages had become a second copy of the code's rules, in words that the project had made up.
Four pages derived the bound, and none showed one fix. Pages had also begun to decay: a sentence of `sweep.md` had another spliced into its middle.

## The options

| Option | Verdict |
|---|---|
| Shorten every sentence | Not tried. Terse sentences without their nouns were the complaint. |
| Move the old pages to an appendix | Not tried. They would still have to follow every change of the code. |
| Cut whole topics, and write the rest again | Chosen. A page gives the idea, the formula and the limits. A threshold stands once, in the code, beside its reason. |

## The result

The manual has 19 pages and about 35,000 words. The method's 23 pages became eight:

| Page | From | Words before | After |
|---|---|---|---|
| integrity | integrity, accuracy | 4,146 | 2,700 |
| derivations | census, rides, satellites-and-peers, geometry-bound, geometry | 8,437 | 3,150 |
| receiver | correlator, acquisition | 3,083 | 1,400 |
| architecture | architecture, parts, duty-cycle | 2,907 | 1,300 |
| link | link | 2,679 | 1,200 |
| formats | log-format, message-format, and the formats in keys | 3,755, without keys | 2,250 |
| world | world, signal | 3,374 | 1,350 |
| verification | checking, claims, audit, sweep, hunt, replay | 9,553 | 2,100 |

| Kind of text | Where it went |
|---|---|
| The envelope | It stays whole, with every limit in its old words. |
| Thresholds, and rules for single cases | The code. Its comments were searched by keyword for 38 of the reasons that the pages dropped, and most were found. The rest were not checked one by one. |
| Limits that only a page had | Comments in `sample_correlator.h`, `coherent_integration.h`, `call_record.h` and `records.h`. |
| The bytes of notices, guests' passes and bulletins' notes, and the record of claims | The headers that read them, which the pages name. |
| The statistics of "never worse than alone" | `verify/sweep/alone.h` |
| The comments that set a regression's limits | The head of `regression_test.cpp` |
| Tables of options | `--help`, which had them already. The audit's now lists its checks too, and `hunt/faults.h` describes each threat. |
| Backup, Galileo's codes, the link's options | The users' pages |
| One measurement of the log | Here: with 300 processes that sync at one instant, a grid was durable after 13 ms, or 19 ms at the 99th percentile, for 0.2 ms of CPU and 4 KiB of writes. That was `store_bench FOLDER 300` on a 32-core AMD EPYC virtual machine, with ext4 and no journal. |

A script listed every name in backquotes that the old pages had, and that neither the new ones nor any `--help` has. That brought back `Feeder::set_link`, the `silences` of `run.json` and the hunt's file names, which the first draft had lost.

## The worked example

It is device 7 of `station-20` at epoch 1393315250. The claims of an audited run give its regions. The split of each level into separation, bias and noise, and the heights of the peaks, came from temporary
prints under `canopy replay`, in `Regions::cover` of `integrity/separation.cpp` and in `recompute_fix`. Renew the table in the same way when the bound changes.

The example showed something that the pages had said only of GPS alone. With three systems in an ordinary station, it is often the storm that sets the bound: 39.4 m here, against 30.6 m for the next hypothesis.
Allowing for three wrong peers and a moved own signal costs only 2.6 m.

## What running the commands showed

- The audit was said to take any scenario. One of six devices fails `was_tested`, since only every twentieth id gets a `canopy watch`. The page now says so.
- Seed 5001 of a sweep of size 300 breaks `never_worse_than_alone`, with lone devices that are paused. That matches a known issue, but the page had not warned that sweeps report those.

## Duplication in the code

A search for runs of six like lines gave 352 pairs in 1,709 files. Of those, 335 are alike only in shape, and the longest are lists of constants. Most of the exact ones declare the overrides of one interface.
Two were logic, and are now written once: the loop by which three searches take the replicas whose samples have arrived, and the count of devices that are present at once.

## The figures, the changelog and the comments

The page of figures still had 45 rows of commits from before b367a66. Keeping them with a warning would have been cheap, but most were run again at 77324c60, on skies that no one had used.
That showed [a loss of good fixes](bugs/late-lossy-link-widens-the-peers-ride.md) that no test holds. `stadium-exit`, `handsets` and `crowd-on-one-channel` were not run, and are only in [the old tables](testing/figures-of-earlier-commits.md).
The figures on real signals were run again too, and hardly moved. Nor did the worked example, whose bound went from 39.4 to 40.6 m.

The changelog went from 7,000 words to half of that. Its tables of upgrade steps are whole, and the single bugs are left to `bugs/`.

Comments that state a measured rate, gain or cost were found by keyword. Those beside switches were held against their entries, and the chances beside thresholds were recomputed where a closed form gives them. Losses in dB and times in ms were not measured again.

| Comment | Finding |
|---|---|
| `--guest`: about 80% good fixes | True only in virtual time |
| `--solo`: 11% alone; the all-clear: from 56% | Figures of old commits, which the named entries do not have |
| `--all-evidence`: ten times as large | Never measured. There is no limit |
| `--stagger`, `--nmea-bound`, `--surveyed`, `anchors` | They stated no size of their gain |

Scenarios, venues, output lines, RINEX and Galileo's codes were read in 136 variants of encoding, line ends and typing. None was misread or crashed. One message misleads: `devices = "1"` is told that it must be two numbers.

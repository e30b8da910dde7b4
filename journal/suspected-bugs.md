# Verdicts on suspected bugs

Each row is a fault that was suspected from reading the code, the journal or a tester's leads. A fixed one has its file in [bugs/](bugs/), and an open one is
under "Known issues" in the [README](../README.md#known-issues). Numbers are those of the list of 37 faults that the journal had admitted.

| Suspicion | Verdict |
|---|---|
| Witnesses that are no peers are missed | Fixed. It broke a bound on 3 of 4 seeds |
| A renewed navigation file with under four healthy satellites is ignored | Fixed (`outputs-04`) |
| Any slip in a rejoin's command erases the run | Fixed: a missing option, a new start, other hosts, no hosts and `--virtual` |
| Live daemons take a wrong time from their peers | Fixed (`crowd-01`, `record-05`) |
| A forgotten IF in `canopyd` or `pool` | Fixed in `pool` for strong signals. Otherwise open: fixes were up to 520 m off, at under half of their bounds |
| A pool without barometers | Heights fixed (`outputs-06`). `radius95_m` of a device far above the rest is open |
| A steep ionosphere under a crowd's bound | Fixed (`specs-02`), with deviations that are judged and not fitted |
| A restarted daemon replays old sensor lines | Fixed (`outputs-08`) |
| A ride and a step of the assistance cancel; two trains part | Fixed |
| A daemon exits beside a half-copied member list | Fixed (`upkeep-01`) |
| gpsd's `sep` comes from the epoch before | Fixed, in 3.22 and 3.27 |
| Two audit files with one stem share their claims | True by reading. No promise is broken, and nothing is lost |
| 1, 5: the census undercounts faint witnesses | Fixed |
| 2, 6: a wide repeater is excluded too soon | Open, with fewer false claims |
| 3: a small group under a liar meets a crowd | Open. Doubting for the first 20 s passed 6 of 6 seeds, but delayed every small group's first fix to 17 s or more |
| 7: a false lever among liars | Open with the other systems. As written it now holds, but its cause was not traced |
| 8: a slip under the survey check's threshold | Fixed in height (`edges-01`). Open in the plane |
| 16: overload does not clear | Open, and not yet tried |
| 17: a reflection chooses the wrong word | Fixed. A device can still be silent while the reflection lasts |
| 20: `missed` for a minute after a step back | Not reproduced. A deaf device lost 3 epochs after a step of -120 ms, and 13 with GPS alone |
| 21: Galileo alone | Open |
| 22: NMEA readers keep a stale position | Fixed for a restart. Open while both processes are dead or frozen |
| 23, 26: wide bounds beside deaf neighbours, or after vague witnesses | Open. A device under a liar has the same inputs |
| 24: a sound device takes its signal for suspect | Its fixes are kept. The wide bound after a tunnel is open |
| 31: high confidence for a moved signal | Fixed where peers or a remembered place show the move, and otherwise open |
| 32: likely errors alone in concrete | Over 24 skies `radius95_m` holds 96% and `height95_m` 97%. The top band of confidence is 4 points high, which is open |
| 33a: "never worse than alone" is judged too kindly | Fixed, except that a venue may lose twelve fixes as `weak_signal` |
| No check that a true hypothesis remains; a distant clock step excuses claims | Fixed. A limit still need hold at only one instant |
| A `link` event raises every device's budget | Fixed |

## Not yet tried

- Faults 4, 9 to 15, 18, 19, 25, 27 to 30, the rest of 33, and 34 to 37.
- Fixes that list a satellite with no signal, and velocities or Doppler shifts that are far off.
- The loosened tests, the check that a twin is a twin, and the manual's remaining caveats.
- A restarted device that stayed silent for 135 s in a crowd with fixes, once, in a virtual run with a constant assistance.
- Without `--sample-delay-s`, live fixes that arrive up to 150 ms before their window ends.
- A fast slew of the wall clock that passes for a wrong `--rate`.
- A newcomer's fifth while beacons are still bringing a large crowd, and lists of neighbours that are the full 2 s old.

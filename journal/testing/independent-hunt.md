# The independent hunt

## The problem

The bound and `canopy hunt` were written from the same table of threats, so a fault outside that table is invisible to both. This hunt was written by a
model from the envelope, the scenario format and the checker's rules alone. The bound's code, its page and the aimed search's code were not read. The
kinds below are model-labelled, and a cause that is called likely was inferred from the outputs.

## What was tried

| Method | Runs | Fixes | Result |
|---|---|---|---|
| The families, drawn blind | 703 | 135,000 | Five failures, of four kinds. |
| Written starting points and earlier finds, climbed by small changes | 4,346 | 288,000 | Two of the first five broke a bound, after 18 and 102 runs of about a second or less. |
| The families, each seed climbed | 12,170 | 1,007,000 | 19 of 782 seeds failed. This is `tools/edge_scenarios.py`. |

The runs were spread over about a dozen commits, as the faults were being fixed. All but 235 used the correlator mode.

The first version drew blind, on the guess that a scenario which stands on several limits at once would be enough. It found the gross faults only. The bound is
usually three to ten times the error, and a violation needs the right sky and the right size of fault together. Climbing is cheap when a scenario is tiny, so
the tool gives each seed a budget in device-seconds. Three devices then get about twenty tries, and a hall gets two or three.

A second wrong guess was that the envelope's worst echoes would be the hardest case. They widen the bound more than the error. Most finds have strong
signals, and many a clean channel, where the bound is tight and a wrong assumption has nothing to hide behind. The draws now give clean channels half
of the venues.

## What it found

The last column names a file in `tests/verify/sweep/regressions/`, which runs single scenarios. Comparisons with `--solo` have no file there.

| Kind | Worst | Regression |
|---|---|---|
| A device 200 m above or below its peers takes their height. | 1.5 times the bound | `far_below_with_wrong_barometer` |
| A barometer's step, even one that all share, loses a relative height for good. | 1.3 | `weather_step_flattens_the_layout` |
| A deaf device's wrong barometer shortens the horizontal part of its ranges. | 1.03 | `deaf_device_wrong_barometer` |
| Two reflections or a wrong barometer lock the fix onto the pilots' side peaks. | 1.8 | `locked_on_side_peaks` |
| With GPS alone, one reflection moves the fix by up to five times its excess. | 1.6 | `reflection_on_a_clean_channel` |
| With distances alone, a device fixes from its peers before it finds its own signal, and drifts. | 1.2 | `runaway_with_distances_alone` |
| A ride starts within a device's first window. | 1.2 | `ride_at_the_first_fix` |
| A group finds its signal again under one repeater. | 3.7 | `seven_under_one_repeater` |
| A 40 m repeater, too small for the witnesses to see, is forgotten when the links starve. | 1.2 | |
| An answer is late after a clock step. | 464 ms | `late_after_a_12_ms_step` |
| Four satellites fit a time that is one subframe off. | 3 lines missing | `one_subframe_off` |
| A device that fixes alone is silent, or calls its signal weak, among peers. | 30 of 30 fixes lost | |
| Strong devices refuse because other devices' barometers are wrong. | Every fix lost | |
| The pooled fix is chosen though the geometry makes it worse. | p95 of 6.7 m against 2.5 | |

Most finds have no liar, repeater or forger. Many come from two inputs that the bound treats as harmless:

- **Where the receiver looks.** The bound assumes that at most two readings are wrong. A reference that is 200 m off makes sound pilots read on their
  side peaks, 147 m from the main one, so that many wrong readings agree with the wrong place. Two reflections or a wrong barometer can put it there.
  With GPS alone, sound satellites fall off their slices instead, and the reflection is left with too few to contradict it.
- **Relative height.** Ranges within a flat crowd say little about height, and nothing about its sign. The barometers decide, and the envelope lets
  them be wrong by any amount.

## A file that passes is not a fault that is fixed

Any change to the code redraws the noise, so a marginal file often passes by luck. Each fixed file was therefore climbed again. The side-peak lock
went from 0.38 back to 1.10 in 95 runs, and the shared repeater from 0.80 to 1.56 in 24. The runaway and the dragged fix stayed under 0.5 over
150 runs each, and the four GPS reflections under 0.8 over 500 runs in all.

One diagnosis was wrong. The GPS reflection was first blamed on the barometer event in its file, but it failed alike with an offset of zero. Deleting
that event did make it pass, only because the reflection then drew another satellite.

## What it did not find

No fix named a wrong epoch, under steps that leave the codes in phase, silent gaps, or assistance that is off by a sidereal day. Jammers and strong
satellites on samples stayed under 0.6 of their bounds. Liars and forgers broke nothing, but those scenarios need 14 devices or more and got
only a few hundred runs, so `canopy hunt` is the better evidence there. Faults of many minutes were run with one or two devices only.

`confidence` does not follow the bound. Early in the hunt, a liar that was 253 m off, and rightly bounded at 369 m, reported 0.996.

## The second hunt, with claims

The first hunt could see only a broken bound, and few of its covered fixes came from a device whose own signal was moved. The second runs every scenario
with `--audit`, and adds ten families that a model derived from the envelope's words, again without reading the device's code or the aimed search.
The score is the sum of the fourth powers of the worst ratios, for the bound and for each kind of claim. A plain maximum would stall, because a claim
such as `assistance` can stand at 0.96 by design. Counts and the deadline are left out of the score for the same reason.

| Search | Code | Runs | Fixes | Covered fixes of a moved signal | Result |
|---|---|---|---|---|---|
| The families, and climbs from their finds | Five commits, during the mends | 5,700 | 640,000 | 18,000 | 25 failed files, two with a broken bound. |
| The families, on new seeds | 2440d40 | 3,373, of which 138 on samples | 368,256 | 11,762 | No broken bound and no late line. 8 of 748 seeds failed. |
| Nine earlier finds, climbed on the bound past their false claims | 2440d40 | 513 | | | Two broke a bound. |

The eight failures on new seeds were five false counts of witnesses, one false lever, one deadline stated 7 ms late, and one loss against `--solo`.
The kinds from all three searches follow. The files are under `tests/verify/sweep/`.

| Kind | Worst | File |
|---|---|---|
| Venues see different sectors of the sky, so a peer's misplacement moves the fix by more than its mean weight. | 1.2 times the bound | `peer_sees_the_other_half_of_the_sky`, mended |
| A strong device fixes with its time 40 ms off. | 14 times the claim | `strong_pilots_at_a_wrong_time`, mended |
| The layout follows the sky positions of liars. | 1.6 times the lever | `liars_hold_the_mirror_image`, mended |
| A device with little sky and a reflection turns the layout. | 1.4 times the bound | `regressions/geometry/narrow_sky_breaks_its_bound` |
| Three devices with distances alone have every pair blocked. | 1.1 times the bound | `regressions/geometry/blocked_trio` |
| The lever is false among split skies, or beside peers under repeaters. | 1.6 times the lever | `regressions/geometry/lever_with_split_skies`, `regressions/geometry/lever_beside_repeated_peers` |
| A carriage at 100 m/s passes standing devices. | 1.5 times the reach | `regressions/rides/carriage_meets_a_standing_device`, `regressions/rides/passer_with_short_ranging` |
| Witnesses that are faint, or on the worst covered link, are undercounted. | 12 against under 10 | `regressions/link/witnesses_on_the_worst_link`, `regressions/rides/faint_witnesses_after_a_ride` |
| The deadline is stated late at a device's first fixes. | 257 ms | `regressions/clocks/word_passes_one_bit_off` |
| A strong device without timestamps stands among eleven deaf ones. | 10.6 km against 30 m alone | `regressions/link/strong_device_among_deaf_ones` |
| A device whose link is seconds late has no witness, yet widens its bound. | 26 times the solo bound | `regressions/link/late_links_widen_the_bound` |

The hunt also showed that the checker counted witnesses in a run with `--solo`, which has no links. That is mended.

**A false claim is a broken bound that has not been drawn yet.** The two open violations began as a single false lever each, of 1.04 and 1.07, under bounds that
held. One broke its bound after 44 more runs, and the other after 8, with nothing changed but the seed. The new seeds alone would have suggested that no
bound breaks. The tool stops at a seed's first false claim, so these climbs used a copy that ignored claims and scored twice the bound's ratio plus the worst ratio.

Two guesses were wrong. Moved signals were expected to be the weak place, but they stayed under 0.9 of their bounds, and all four violations came from three to
five sound devices. The loss among deaf neighbours was first blamed on isolation and then on churn, and it needs neither: it goes away with timestamps, or with six
deaf neighbours in place of eleven.

`confidence` is still too high in these scenarios. Fixes that said 98.5% were within 15 m 95.8% of the time, and those that said 85% were 79% of the time.
The climb favours large errors, so this overstates the fault for ordinary venues.

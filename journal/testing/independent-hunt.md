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
| A 40 m repeater, too small for the witnesses to see, is forgotten when the links starve. | 1.2 | Open |
| An answer is late after a clock step. | 464 ms | `late_after_a_12_ms_step` |
| Four satellites fit a time that is one subframe off. | 3 lines missing | `one_subframe_off` |
| A device that fixes alone is silent, or calls its signal weak, among peers. | 30 of 30 fixes lost | |
| Strong devices refuse because other devices' barometers are wrong. | Every fix lost | |
| The pooled fix is chosen though the geometry makes it worse. | p95 of 6.7 m against 2.5 | |

Two kinds are still open, with their files in `tests/verify/sweep/open/`. The small repeater is inside the envelope, because its device once had ten
witnesses. But they had not resolved 40 m before they went, and a sound device with such inputs owes its solo bound, so the two promises appear to
conflict there. No twin has been written to prove it. The deaf device's own file passes, but `deaf_pair_far_below` is a harder case of that kind.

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

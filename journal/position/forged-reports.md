# Forged reports in the geometry's bound

All figures are from correlator outputs in virtual time.

## The problem

In `regressions/traps/near_forgers`, 14 of 75 devices stand together 190 m from a hall and report the ranges that they would have 70 m further on. The lever's claim was false in 111 fixes of
one run, by up to 1.5. The link could not prefer near peers while that was so.

We expected the victims to be sound devices that a forged range had pulled aside. In every case that we traced, the victim was a forger's own honest receiver, in the middle of its fellows.
Its own ranges to the nine sound devices beside it were 50 m too short for the layout, and the robust loss had rejected all of them. A sound device among forgers is in the same place.

## What was tried

Bounds are the lever's, from `neighbourhood_bench` with no forger, in metres at the median and at 95%. False claims are of the run that had 111.

| Design | Station | `short_ranging` | False claims |
|---|---|---|---|
| As it was | 17.2, 23.1 | 137, 385 | 111 |
| Every suspect loses its reports as well as getting a bias | 19.2, 34.2 | 192, 403 | 103 |
| Forgers as a set of their own, solved where its first-order level is the higher; and disputed places | 18.6, 30.2 | 140, 395 | 5 |
| That set only where its reports pull by 3 deviations; disputed places from each short range (chosen, `98cd81b`) | 17.2, 23.1 | 137, 386 | 0 |

Leaving out the reports was the obvious cure, and it cured almost nothing. The true ranges had no weight at the forgers' place, so a linear step could not find the way back. It
needs a search for another minimum.

The forgers' set is the wider one in three epochs of four in an honest station, because a device loses the ranges that its suspects measured to it. So it is gated on evidence. The pull
of the worst set reached 2.8 deviations in 570 honest epochs, and 9.1 among forgers. This is a margin and no proof: a forgery that pulls by less stays in the solution.

## Wrong guesses about the disputed place

- **That both places should be trimmed alike.** The true place spends its 14 exclusions on the forgers, and keeps every blocked pair. The false one needs only 8, and drops its six
  worst blocked pairs too. That alone made the truth lose by 22. The other place is now held against the mean loss of the undisputed pairs.
- **That the disputing partners can be fitted together.** Some of them are forgers who are misplaced in another direction, and the start then fell between the two. Each of the three shortest
  ranges now gives its own start.
- **That disputes last.** When a device's new ranges stop fitting, its older ones are dropped, and the disputes with them. One fix was 1.18 times its claim in that second. For 3 s after
  such a change the bound leaves out the reports of the nearest peers (`01ff4f2`).
- **That a long range counts against a place.** A device whose ranges were 87 m too long for two seconds was placed that much further out. Its two newest ranges were true and disputed that place,
  but twenty long ones outvoted them. If its ranging is in question, only the short ones count (`ac2ea1a`).
- **That any short range is a dispute.** Two biases may or may not add up, and the range between two such devices then looks short. That took the median bound beside bad ranging from under 25 m to 38 m.

## A room that lay folded

An ordinary workload had a false lever with no forger: 124 m against 113 m. A room of 14 between two crowds lay folded over its few ties. Five of its nine sky positions said so, but a
rebuild was asked for only when a tenth of all 55 disagreed, and the next routine one was 49 s away. The same share among any one device's partners now asks for it.

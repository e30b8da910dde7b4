# One table of regions

## The problem

Five files composed the two bounds by hand, each with its own `min` and `max`. Two faults had come of that: an old credit and the accelerometer's branch each chose one valid level where they should have taken the smaller.
The claims of an audit listed the same regions again, with premises that were written apart from the code that relied on them.

## The design

The envelope leaves a few *cases*, such as "the own signal is moved". Each source of evidence adds a row: its levels about the fix, and the cases in which they hold. A case takes its smallest row, and a bound its widest open case.
A further row therefore cannot widen a bound, which a test checks on random tables. Evidence that should widen one must open a case, and so must say what it doubts. The claims about the fix are read from the same rows.

| Option | Why it was taken or left |
|---|---|
| Regions with their own centres and shapes, intersected | Nearly all are discs about one fix, so an intersection is their minimum. An exact ellipse in place of each subset's disc gained under 0.1% of the level |
| Carrying the table on to the anchors | Anchors hold in every case, so the two bounds are all that they need. They rebuild a table of two rows, and the fusion's result stays small |
| The cause from the table too | The table names the hypothesis. The cause also needs the monitor's suspicions, so it stays a function of both |

Outputs were identical byte for byte, and so were the counts and worst ratios of all claims, in audited runs of `ferry-terminal`, `quiet-halts` and `five-riders`. The rest of the ledger's scenarios were not compared.

**A wrong guess.** We expected to lose 500 lines. About 120 went and 330 came, most of them the table's names. The weight is in the producers of the regions, and those stay.

## What is left in the signal's levels

Every third fix was bounded again with one term changed, from 14 s into short runs on one seed. These are the shares within 75 m, by the strict bound and by the sound one.
The small groups are three of 13 to 18 with the settings of `lines.toml`.

| Changed | Small groups | `five-riders` | `tall-library` | `quiet-halts` with an all-clear |
|---|---|---|---|---|
| Nothing | 36, 82 | 16, 55 | 1, 53 | 3, 83 |
| The venue's variance is known to be typical, as a ceiling | 40, 87 | 19, 63 | 1, 55 | 3, 88 |
| No floor under that variance | 36, 82 | 16, 55 | 1, 61 | 3, 84 |
| The storm's fit trusts the ranges half as much; twice as much | 37, 83; 35, 80 | 15, 51; 13, 42 | 1, 52; 0, 49 | |
| The farthest point of each ellipse | 36, 82 | 16, 55 | 1, 54 | 3, 83 |
| No error of the geometry, as a ceiling | 51, 88 | 84, 98 | 18, 89 | 21, 88 |

So the storm and the satellites name these bounds, but the geometry is what can be won. A better memory of the residuals is worth 6% of a strict level at most, and was not built.
Under four other skies `quiet-halts` has a sound rate of only 53% with an all-clear. Its lone devices and pairs have 35%, since two wrong satellites leave a faint signal too few.

## Rejected: a storm's bend pays for its variances

`station` had fallen from 97.5 to 86.2% good fixes under sky 8801, both counted from 30 to 60 s. In a calm sky, one noisy epoch took the whole crowd's bound from 40 to 90 m for five seconds. 2a8cfd6a has the same spells at other times, so the loss is a redraw of the noise.

The cause is older. Evidence of a storm first enlarges the allowance for its bend. The bend's larger variances then lower the misfit, and that passes for further evidence, until the storm's chance is 1.
A likelihood should pay half the logarithm of those variances' growth. 641e7669 did that.

| | Before | Half of that cost | All of it |
|---|---|---|---|
| Calm skies within 75 m in `storm_bench 20000`, with 28 satellites and the harshest excess paths | 56% | 73% | 84% |
| Steep storms that break a bound, of 480,000 | 1 | 4 | 6 |
| `station` under that sky, from 30 to 45 s | 86% | | 95% |

The two runs of `station` also differ by a newcomer's earlier search. The false evidence turns out to cover real storms that hide their plane, so the change covers less, and was taken back.
What may still be won is to charge only the bend beyond the hidden one, which is the part that feeds on itself. That needs `storm_bench` at ten times these trials.

## Two more losses, traced

The sound rate of `five-riders` fell from 73.8 to 69.3% over eight skies of 60 s. Switching terms off showed 3.0 points for [the doubt of unchecked means](../bugs/former-liars-turn-a-small-pool.md), and 0.6 for a fifth that counted the device itself. The other 0.9 are untraced.
The first also takes the handfuls of `quiet-halts` from 96 to 90% on one seed, where 2a8cfd6a has 94%. It mends a false claim, so it stays. The second has been mended.

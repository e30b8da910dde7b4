# What the rotation may remember

All figures are from correlator outputs in virtual time, on one seed unless stated.

## A false claim

`false_turn_liars_in_doubt` was known as a misplaced newcomer. Beside the truth, its layout was right to 1 m, and the rotation was 43° off. Six liars had just left. Their mean
sky positions stayed in the evidence for 5 s, beside those of five present liars, while the bound left out eight peers. The envelope limits the wrong neighbours of one
epoch, and the memory had collected those of several.

The same held for a liar that became sound. A position that contradicted its mean was given little weight, so the wrong mean stayed for up to 20 s while other devices began to lie.

| A mean is left out when its device | `two-decks-slow-mesh` | The claim |
|---|---|---|
| Has had no sky position for a quarter of the memory | 91.0% | False |
| Was not heard in this epoch | 85.3% | Holds |
| Is unlisted, or silent for two epochs (chosen) | 90.1% | Holds |

The strict rule throws away 12% of the evidence on a link that loses 12%. The chosen one leaves a gap of one epoch, after so many liars have left that the epoch before was
outside the envelope. A contradicted mean is now set aside at once and replaced at the second contradiction.

We first guessed that the fit had missed a minimum, and built a second start from its outliers. It changed neither this case nor a test made for it, and was dropped.

## How long echoes last

Every mean was taken as good to 5 m. We measured the variance of the means about the layout, in m² on each axis:

| Venue | Walking | Standing | Stated |
|---|---|---|---|
| `station-20` | 2.2 | 6.9 | 28 |
| `two-decks-slow-mesh` | 8.1 | 14.8 | 37 |
| `concrete` | 24 | 52 | 35 |

A walker's echoes average out, so its lasting error is now 2 m. The bound scales all variances up by the misfit, which covers `concrete`. We expected far venues to gain from it, and they
did not: 83.0% became 82.8%, because the error that one side of the layout may share is as large as all the rest. With the longer memory below, the bound of the station's lever
narrowed by about 7%.

## How long to remember

The memory was cut short when one epoch's sky showed the angle more sharply than the frame slipped. A far room makes it sharp, but the bound must do without that room. Allowing four times
the slip gave 85.3% for 82.8% in `two-decks-slow-mesh`, and 86.7% for 85.4% in `library-worn-flash`.

## Barometers and forgers

One forger's short ranges levelled a true tower of 180 m, because three ranges sufficed, whoever sent them. Asking for more reporters than a fifth would never level one device in a crowd of
60, which only nine others range with in a second. So the ranges of 2.5 s count, and a device's own word is enough to move that device alone.

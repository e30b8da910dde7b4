# An error for each sky position

Figures are from correlator outputs in virtual time. Rates are good-fix rates, on skies from 1001.

## The problem

Four scenarios had a false claim of the lever, and two of them a broken bound (1.40 and 1.11 times). We had put them down to a reflection that moves a device
with little sky. Printing each position beside the truth showed something worse. They were off by 85 to 450 m and stated 6 to 27 m, and two had no reflection at all.

- The device saw four to six satellites, and was aimed at a wrong place. The 25 slices of its hidden satellites each kept a small level, since levels have a floor. They had no
  slope, so they voted for that place, and together they gave the geometry that the real satellites lacked.
- One factor scaled all variances, by the median grid's residuals. Two strong devices in a mild venue set it to 0.27, for a weak device in the harshest one.
- The means of the rotation took every position's lasting error to be 5 m.

## Choosing the model

Only one of 400 random scenarios of two or three unlike venues had a false claim, which is too rare to tune on. We therefore judged the positions themselves: 67,000 of them,
each against the weighted mean of the others of its epoch. The last column is the stated deviation in `five-riders`, which is the price.

| Model | Beyond 5.6 deviations | In scenarios | `five-riders` |
|---|---|---|---|
| As it was | 583 | 72 | 8.4 m |
| The factor is never under 1 | 550 | 66 | 8.7 m |
| The worst two satellites left out | 237 | 29 | 10.2 m |
| Each grid's own scatter, and faint slices must show their power | 284 | 52 | 7.6 m |
| Both of the last two | 44 | 13 | 9.5 m |
| A slice counts by the power that it holds | 25 | 7 | 9.9 m |
| Faint slices need 4 deviations, and not 3 | 13 | 4 | 9.9 m |
| The row before last, with a free height | 23 | 7 | 10.6 m |

We took all of them. The free height mends little in this count, but a barometer may be wrong by any amount, and a height that is 195 m off had moved a position by 156 m.
What remains are devices locked on cross-correlations, kilometres off, and pilots on side peaks under the worst echoes, at 5.5 to 6 deviations.

Differences of two devices over their common satellites were the other plan. They cancel only a reflection that both have, the envelope lets each venue have its own, and
devices with split skies have no satellites in common. We did not build them.

## What it cost, and how that came back

| | `five-riders` (64 skies) | `third-of-sky` (12) | `abyss` (4) |
|---|---|---|---|
| Before | 87.2% | 88.9% | 82.5% |
| With the errors above (`3f4fc77`) | 80.6% | 85.8% | 51.9% |
| With a crowd's evidence, and means over epochs | 89.9% | 88.6% | 78.2% |

- In `abyss` half of the grids could not show their power alone, and lost their positions. A crowd of such grids now shows it together.
- The worst two satellites of a weak grid carry much of its information, so its deviation doubled. In a crowd that is not needed, since 2n − 3 residuals measure the usual error.
- A small group has no such measure. But two thirds of its variance is noise, and the layout's bound had used one epoch's positions. A mean along the dead-reckoned way takes 11 m to 7 m.
- An old rule dropped every position that was 2.5 times vaguer than the best quarter. With honest errors it dropped whole weak venues beside strong ones, and it is gone.

Wrong guess: that the loss in `five-riders` came from counting one epoch's noise as lasting. Mending that changed 80.6% to 80.2%.

## The sky's own lever

Five devices were then limited by three terms of about 35 m each: the ranges, the mirror image and the other minima. Each of them was held down only by the sky positions, so the same
noise was counted three times. The sky positions alone give a lever that needs none of the three, and the distance from it bounds the layout's.

| Step | `five-riders` (64 skies) |
|---|---|
| Before | 90.9% |
| A walker's mean keeps less of its error | 91.1% |
| This epoch's rotation is tried more often (not kept) | 91.3% |
| The sky's own lever | 96.3% |

A search then found that term false by 1.25, between two devices under the worst echoes. One was aimed 207 m too high and 103 m too far north, along a direction that only three of its satellites could
see. One of those was a reflection and two lay about a side peak off, so leaving out two was not enough. We first suspected its time, which was right. Leaving out a third satellite would cost every position, so
the aim's height is held against the barometers instead. Three of the worst cases that remained in the first table had heights over 150 m off too.

In 900 cold starts aimed at that fault, eight more positions passed 6 deviations and one lever was false. Most were young locks, 130 to 200 m off under late echoes, whose levels had adapted to the wrong aim.
No test of a single grid told them from sound ones. So an unconfirmed lock is widened by the distance of a side peak, and a position carries the lever only after four steady epochs.

That was not enough. The next 780 runs held a false lock 220 m off that its sender confirmed for 14 s, and one that lasted past the fourth epoch. In the first, half of the satellites had sunk to the floor of their levels,
against three in ten at a sound neighbour. A small group now treats such a grid as unconfirmed, and the wait is eight epochs. A wall darkens satellites too, so this widens sound positions under a narrow sky, and it
took `five-riders` from 95.8% to 93.2% (32 skies). Holding each lasting error at its recent peak would also have covered both, but every cold start would then have stayed wide for half a minute.

## A turn that the search missed

Seventeen liars in an annex were moved by 160 m, which passed for a turn of 55° and broke bounds by 1.07. The sums for the true set of liars show that turn, but the search never tried it. It
took the near end of the layout only among the peers with weight in the pool, and the gate had left the liars none. The near end is now a start, and so are the peers that pull the angle hardest either way.

## A lever that hid

The fifth scenario had no bad sky position. Two heavy peers under a repeater stood opposite the hall, so the pool's lever was 1 m long and pointed anywhere. The longest lever was
sought along that direction only, and came to 10 m where the truth was 30 m. The same two peers had mirrored the layout. The search now tries four directions, and the mirror image has
a search of its own across its axis.

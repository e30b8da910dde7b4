# One set of wrong peers, and what else narrows the geometry's term

Figures are good-fix rates on correlator outputs, from one or two skies and runs of about 40 s. Each pair was measured on one commit.

## The problem

A crowd with a small venue 200 m away had errors of 2 m and bounds over 75 m. The rotation set them: 56 m of the 62 m in `two-decks-slow-mesh`.
The lever dropped the near peers, which made it long. The rotation dropped the far ones, which made it vague. No one set of wrong peers does both.

## One set for the lever and the rotation

| Design | The market of `market-and-cafe` | The saloon of `two-decks-slow-mesh` | Cost |
|---|---|---|---|
| A worst set for each | 83% | 70% | |
| A fresh solve of the layout for each joint set (an earlier prototype) | 99% | | Up to 55% more CPU |
| Sums over the devices, from which a set is subtracted (chosen, `dbf1590`) | 99.8% | 95% | About 1% of a run |

The lever and the angle depend only on a dozen sums, so a set costs a few subtractions. The ranges keep their own worst set, which is safe.
Their error lies along the lever and the rotation's across it, so to join that set too would gain little. For the same reason the signal keeps its
own set: its term for wrong peers adds 4 to 11 m in variance, and a shared set could win about 2 m.

We weighed downdates of one factorisation for the ranges, and did not build them. A wrong peer frees three unknowns. For 15 of them the bordered
factorisation takes 380,000 multiplications, and a fresh one 325,000. A ladder of counts shares the fits, the first factorisation and the ride instead,
and a lower count reuses a higher one's solution where that is under 25 m (`98171ae`).

**The search was audited** against 40 random starts in 3,200 fixes. The first version missed a worse set by up to 2.3 times, early in a run. More starts
made it worse (3.0), because they crowded out the different ones and spent their members on peers with no weight. With starts from weighted peers only, and four
that differ, the largest miss is 1.07.

The first check of claims then failed in the scenarios of false turns. The claim had been made of the whole pool's lever, liars included, which the old
bound covered by accident. A fix rests on the sound devices, so the claim is now of those. That showed a real fault: the height and the reach had been
averaged over the whole pool. They now take the worst sound subset, which added 1.5 m to the station's vertical bound.

## One set for the ranges too

The argument above, that the ranges may keep their own set, holds in a stiff layout only. A compact crowd of 30 stated levers of 100 to 280 m, because seven far peers with an eighth of the weight hung
on it by one range. The solution took them for wrong and dropped their sky positions, and the lever took them for sound and kept their weight. Folds had the same fault.

Figures are the share of fixes whose geometry term is over 40 m, on one sky and about 10 s.

| Design | That crowd and its sparse neighbours | A hall with a far room, on a thin link | `corridor` |
|---|---|---|---|
| Suspects keep their weight | 73% | 11% | |
| They lose it where their own places carry half of the variance, and sets are sought again (`034a884`) | 50% | 3% | |
| The same from a fifth of the variance | 50% | 3% | |
| Before the next step, on a later commit | 56% | | 56% |
| A fold's distance also loses the peers whose evidence is dismissed (`7609583`) | 49% | | 54% |

We kept the old, wider solution wherever it costs little, since it also covers sets that the search does not find.

Holding this device's bias under its shortest range, as a limit in place of a wide prior, changed nothing (13.0% before and after on the thin link).

A room with no more devices than `k`, beside a crowd, remains. We took the freedoms out one at a time. For a room of 14 between two crowds, the mean term fell from 58 m to 40 m without the hidden height, and to 44 m without
the suspects' biases. Both can only lengthen ranges, yet the solution lets a negative one cancel the other. Holding all of them positive should win most of that. It needs a worst set for each direction, and a model for the range
between two biased devices, and was not built.

## Other trials

| Trial | Result | Kept |
|---|---|---|
| A heavy tail and an own bias on one side only (`ad38f1b`) | `thin-link` 83 to 90% | Yes |
| Choosing between two terms by what they add beside the signal, and not by their own levels | `five-riders` 75 to 79%, `short-radio` 0.5 points | Yes |
| Leaving out every range that a suspect reports (`ad38f1b`, taken back in `eadd1d4`) | `thin-link` 90 to 65% | No |
| Holding every suspect's bias and excess to be positive (`03b10fe`, taken back in `28d009a`) | `short-ranging` 39 to 44%, `thin-link` 1 point | No. It is safe only with a worst set for every direction, at four times the solves. |
| A bound for any rotation: the two levers' lengths together | No change in eight runs | No |

The third left a gap where a device hears mostly forgers. [Forged reports](forged-reports.md) tells how that was closed.

## What is left, and why

- **A far venue** whose near peers can nearly all be wrong has a lever of 190 m, and a rotation from a crowd 80 m across. Half of that rotation's variance
  is the 4 m that two adjacent venues may differ by. Only hearing more near peers than can be wrong helps.
- **Short ranging** leaves a device five partners where seven can be wrong. Without the free biases and the three pairs it would reach 60%, from 33%.
  The envelope asks for the biases.
- **The station's vertical term** is 14 m of offset and 4 m of deviation. Barometers may hide a height `h`, which lengthens a range of 33 m by only `h² / 66`.
  To use every range across the cut would by estimate give back 7 m. [It gave 2 m](hidden-heights.md#all-the-ranges-across-a-gap).

## Hidden heights

The check of claims also found levers that were too short where two floors had been laid flat.

| Fault | Change | After it |
|---|---|---|
| The flat fit rejects the ranges that show the height, so the linear step falls short | The own place is fitted again, raised, against the peers that carry weight | 1 seed of 12 fails, from 4 |
| A faint group's sky positions contradicted the layout, but carried no weight | A device counts as far off as the peers that contradict | 1 seed of 24 had a false claim, and none a broken bound |
| Only one gap was free, and a tenth of the weight lay beyond a wider one | Those peers may be off by its whole length | No false claim on four seeds |
| The estimate levelled the true barometers of a narrow tower, and the bound took its heights for the shown ones | The readings may be right | The vertical claim, false by 1.3, holds |

A second cut for the free height, between the pool and the scattered rest, mended one of the first four and was dropped.

# A repeater's antenna held riders at their old place

**Found by:** the audit of claims, on the scenario of [an earlier bug](repeater-hides-a-short-ride.md).

**How it showed:** With ranging to 40 m, three devices under a repeater rode 55 m away from its antenna. From 10 s later, six claims of `lever` were false, by up to 1.94 times. The ride's reach kept the bounds true.

**Cause:** The earlier entry blamed the guides, and that was half of it. A dump of one rider's layout beside the truth showed ranges of 50 s before still in use. A range stays in use while the sky positions of
both its ends confirm their places. The earlier fix stopped only the *own* position from confirming. The fellow riders' positions were the antenna's too, so each kept about 15 old partners, and those two devices held the third.
The bound lets a wrong peer's ranges be too long or forged by itself. These were neither: sound peers had measured them, and they were out of date.

The other half is that up to a fifth of the devices, all guided to one point, drag their few sound partners along. The bound removes those guides in one linear step, which does not leave the minimum.
And the evidence against a rebuilt layout counted every sky position, the wrong ones and the own one included.

**It was far more common than one file suggested.** The new case `hidden_hop` of `neighbourhood_bench` draws 1 to 8 such riders, a reach of 25 to 70 m and a ride of 25 to 100 m.
On 31 of 200 seeds the lever was outside its bound from 10 s after the ride, 861 times in all and by up to 3.9 times.

**Fix:** A sky position is tested by ranging without the layout, which it may have bent (`layout/sky_disputes`). It is *disputed* if a new range is four deviations too short for the two positions, or if it is the own one and partners
well within reach have missed two requests in a row. All positions that may be of the same antenna go with it. For 8 s a disputed position neither guides, nor confirms, nor chooses between layouts. A device that has lost its partners also rebuilds
its layout in every epoch. The evidence against a rebuilt layout now leaves out the wrong peers, and the own position if it is in question, as that against a fold always did.

The table's seeds are 13 of those 200 that failed under one of its first three rows. The cost is the share of seconds that allow a good fix in `shop --partners 6`, which has no fault and leans most on old ranges (two seeds).

| Tried | Failing seeds | Good, from 77.1% |
|---|---|---|
| No position confirms while own partners are silent | 7 of 200 | |
| No position confirms if its device's old partners have no new range | 7 of 200 | 66.3% |
| No position ever confirms | 5 of 200 | |
| The first row, and the lever at least the ride's reach while partners are silent | 5 of 13. The silence comes and goes as the layout bends | |
| The own position and those near it never guide or confirm | 2 of 13 | 55.2% |
| Silence is remembered for 8 s, and starts rebuilds | 2 of 13, both at sound devices that riders had dragged along | 68.9% |
| Disputes, at three deviations | 0 of 13 | 65.0%. One pair in 700 is too many among 200 pairs |
| Disputes at four deviations, by ranges alone | 3 of 13 | 76.4% |
| With two missed requests | 0 of 13 | 72.2% |
| With three | 1 of 13 | 76.4% |
| With two that were made while the partner was well within reach (chosen) | 0 of 13, and 0 of 80 new seeds | 75.1% |

Without a limit on sessions the chosen design costs nothing that three seeds show: `short_ranging` 30.7% and `short_radio` 89.9% as before, and `wide_mall` 87.2% from 87.4%.

That bench draws its sky positions. On correlator signal the first ones are vague, one of them was disputed, and all others could be of its antenna. The layout then started without guides.
Only a position that is sharp enough to confirm a place is now tested.

The first version broke the earlier bug's test, by 1.09 times on one seed. Dropping old ranges shortened the longest known range, the silent partners no longer counted as within reach, and the antenna tied the ride again.
A disputed own position now ties no ride either.

**Radios with few sessions** still failed after all that, on 2 of 30 seeds of `hidden_hop --partners 6`. One rider was 55 m off for 17 s, with a lever's level of 20 m and a ride's reach of 20 m, so this could have broken a bound.
It had stopped asking its outside visitors before the ride, and its kept partners were fellow riders. Nobody fell silent and no range contradicted anything. The absence of bad news is no evidence for such a radio,
so it now needs good news: it or its possible fellow riders must lately have ranged with three others. The table is of seeds 1 to 60, and its later rows of the four seeds that had ever failed.

| Tried | Still false | Good in `shop --partners 6`, from 75% |
|---|---|---|
| Two others in the last second | Seed 21 by 1.5 times: the riders crossed to the other side of two partners and kept their distances. Seed 37 by 1.05 | 74.5% |
| Three in the last second | Run on two seeds only | 69.1% |
| Three in the last two seconds | Seed 37 by 1.28. Its outside ranges missed by up to 50 m during the ride, but each rider's ranges to its fellows still fitted, so none seemed to have changed | 71.1% |
| And the devices at the own antenna are tested for a change as one | Seed 37 by 1.10. The dispute lapsed after 8 s, and the guides dragged the layout back | 71.1% |
| And a dispute lasts while the layout has the device elsewhere (chosen) | None. The worst is 0.94 | 71.1% |

**The regression then failed again,** by 1.04 times, after an unrelated change had redrawn its noise. The old ranges and the guides were gone, but the rebuilds took three more epochs to leave the wrong minimum.
Removing false evidence had made the truth findable, and had not made the bound hold until it was found. While partners stay lost the layout is known to be wrong, so the lever now includes the ride's reach for that long.

**On seeds that no design had seen,** the final code kept every lever: 80 seeds of `hidden_hop` from 301 (worst 0.93), and 30 with `--partners 6` from 61 (worst 0.70). Each earlier version had also passed the seeds that it was made on,
so this is evidence and no proof.

**Cost without a fault,** on correlator signal with the whole receiver: the regression's crowd without its events falls from 86.3 to 83.9% good on one seed, and from 89.7 to 87.9% on another. That is more than the bench had shown,
probably because partners near the limit of the reach pass for lost. Where ranging reaches everyone, 36 devices with five liars 70 m off lose nothing: 90.2% either way at 15 to 20 dB-Hz, and 9.6% at 10 to 15.

**Cost under a fault:** A range cannot say which of its ends is wrong, so the riders' sound partners lose their guides and old ranges too. In the regression's scenario the crowd's good fixes fall from 85% to about 72% while the repeater lasts.
Acquitting the end that the layout confirms was not tried: it is the riders whom a bent layout confirms.

**Tests:** `regressions/geometry/repeater_guides_riders_to_a_wrong_place`, `ShortRanging.ARepeatersAntennaDoesNotHoldRidersAtTheirOldPlace` and `ShortRanging.ARepeatersAntennaDoesNotHideTheRideOfRadiosWithFewSessions`.

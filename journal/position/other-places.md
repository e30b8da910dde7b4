# Ruling out a device's other places

All figures are from correlator outputs in virtual time. Commit `e5bdf9b` holds the main change.

## The problem

Five scenarios broke a bound through the geometry, three of them with no fault at all. We printed each device's layout beside the truth.

| Scenario | What was false |
|---|---|
| `deaf_device_below_three_without_a_fault` | One pair of four was blocked by 52 m, and the device lay mirrored, 146 m off. The true place was ruled out. |
| `small_room_without_a_fault` | Three pairs of six were blocked by 36 to 52 m. They passed for a bias of 179 m, and the true place was ruled out. |
| `deaf_pair_far_below` | The true place was 250 m below the shown height, where no search looked. |
| `newcomer_at_the_pole` | Not the layout. The newcomer's reference crossed the pole within one epoch, 470 m, so east and north turned by 150°. The allowance assumed 100 m. |
| `false_turn_liars_in_doubt` | Not the layout either: see [the rotation's memory](rotation-memory.md). |

The first two had one cause. In a small group each pair is ranged about 14 times in the window, and the loss allowed for their shared excess by
multiplying its variance by 14. That is right for a Gaussian, and wrong in the tails: the one blocked pair cost 14 outliers, about 90 in
log-likelihood. Under the envelope's exponential of 15 m it costs 5.

## What we tried

The search for one device's minima now has its own likelihood, in which a pair counts once. The first version was honest and too wide.

| Likelihood of another place | `five-riders`, 6 skies | `short-radio`, 2 skies |
|---|---|---|
| Before | 87.6% | 94.6% |
| Each pair direct or blocked, whichever costs less | 70.3% | 92.7% |
| The pair's mean residual, and one share of blocked pairs for all, at its likeliest | 81.3% | |
| The own sky position as a Gaussian, and the larger of two variances for one event (chosen) | 88.9% | 94.2% |

With four partners, ranges cannot rule out a flip: two pairs blocked by 20 m are quite likely in the envelope. The sky position has to do it. Student's tail
made that evidence weak, although the linear analysis already trusts the same position as a Gaussian. The linear analysis also leaves out the three worst
pairs, which is the same event as the flip, and the two variances had been added. They are still added where wrong peers are allowed for.

We did not change the loss of the layout's own fit. It needs each ranging by itself, for drifts and rides, and its errors were already near 1 m.

The best minimum is still chosen by Cauchy's loss. The envelope's loss is so flat that it would leave a device in a place that needs one long pair.

A rule that only the reach holds across a gap wider than the layout also mends such cases. We did not take it, because a small venue beside a crowd lies across
just such a gap, and has good fixes there.

## Raised places

This device also starts a search above and below its partners, with the signs of the shown heights. Of 400 drawn scenarios with hidden heights, two then still
had a false lever. In one, the device's mate 3 m away had the same wrong barometer. The starts lay one nearest range from the shown height, and the mate held every
descent back. They now lie about the level of most partners, and near partners do not steer the descent.

Leaving the near partners out of the loss as well took `two-decks-slow-mesh` from 89.6% to 83.1% on one seed, since a whole small venue then seemed free to move.
They are left out only as part of the worst fifth. The other scenario, in which a lever was 1% past its limit for one epoch, no longer failed after other changes, and was not traced.

A last 60 such scenarios broke one bound, by 1.16. The search had found the true place 250 m below, and the device's own sky position ruled it out. That position was 140 m off, because it
is solved at the shown height. Against a raised place it now counts as that much vaguer. In another, a faint grid reported the wrong place at which it was aimed, in the first seconds, and
turned the layout by 75°. That lever was false by 1.2 for one epoch, with the bound holding, and is not mended.

## Two venues' barometers

With no fault yet begun, a lever in `a_floor_of_wrong_barometers` was 20.1 m off against 18.6 m. A floor 200 m below was shown 173 m below, by the two venues' weather alone.
Its steep ranges stretched the upper floor by a fifth. The bound frees the height across one gap, the one that most of the lever spans, and that was another. Ranges across a gap in the
heights now carry the variance of two venues' biases, so they no longer bend either floor. Fitting one height for each group would be more exact, and was not built.

## A line

Partners counted as a line when they stood off it by less than 2.5 times the noise of one range. In a stairwell 36 m across, with 45 partners and harsh ranging,
that was always, and every device was given its mirror image. Noise can only spread a line by the error of the places, which all their ranges set. Testing against
that took `narrow-stairwell` from 42% to 99%, and the bench's median bound in a room from 21.5 to 10.3 m. Doubling the variance as a margin left it at 92%.

## What did not work

Devices whose ranges are all 345 m too long, beside a huddle, are often left outside it (`bad_ranging_far`). We guessed that the flat loss chose wrongly. The cause is that
their misfit raises the learned spread of all ranges, which blunts every loss. The bound holds there, and we left it.

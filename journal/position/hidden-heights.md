# Heights that wrong barometers hide, and when to leave the pool

All figures are from correlator outputs in virtual time.

## The problem

The threat model lets any number of barometers be wrong by any amount. The bound took that to be a vertical matter, and trusted
the flat layout. Scenarios with rooms at different heights broke it. Four weak devices 200 m below six strong ones were levelled with
them when their barometers stepped, and both bounds then failed by 1.04.

## What was wrong, in the order found

1. **A hard limit was stated as noise.** Where the reach limited a hidden height, a quarter of it was an offset and the rest a
   deviation. That deviation joined the signal's in quadrature and vanished, although the truth lay at the very limit. The reach is
   now all offset.
2. **A flat layout can fit.** The first guess was that 200 m of hidden height must leave a misfit, so that it would be enough to fall
   back on the reach when the layout does not fit. For one of the four devices it fitted well: with 1% of ranging noise and ten
   devices, the room just moved aside. The limit from the fit was 133 m against a true 200 m. It is now used only across gaps that
   are short beside the layout's width.
3. **A height passes for distance.** The bound's solution now has a free squared height on the ranges across one gap. It costs
   0.1 point of good fixes on `station-20`, 1.7 on `thin-link` (two skies), and none on `station` or the riders.
4. **A height passes for a bias.** After those three, 500 drawn scenarios with two or three rooms at hidden heights still broke the
   horizontal bound in six, by up to 1.9. In those that were traced, the device had been given a bias of 40 to 240 m. A bias adds to
   a range and a height adds to its square, so the two put the device in different places. The second is now one more minimum.
5. **A step is not always a fault's start.** Keeping a device at its old height across a step removed the 200 m error in the first
   scenario. It also kept a device wrong for good whose barometer had been wrong from the start and then came right. So a step is
   believed where the old height did not suit the ranges, or the new one is that of most peers.
6. **A false height shortens a distance.** A deaf device 263 m from its peers, with a barometer 283 m too high, was placed 155 m too
   near. The linear step from so steep a place recovered only 80 m, and the bound failed by 1.03. The offset is now at least the
   whole move to the level place.

Another 500 scenarios then broke the bound for one fix each in two. In one, the peers stood on eight floors, and the raised place was
ruled out because its model lacked the product of the hidden and the shown height. Allowing for that at every device took the median
bound under 200 m of bad ranging from under 25 m to 28 m, so only the device itself gets it. The other is open: a deaf pair 250 m
below a hall, placed flat on its wrong side, at 1.26 of the bound in the one epoch in which that layout passed for fitting.

One case stays thin. Two groups that overlap in height, with 60 m hidden between them, reach 0.98 of the vertical bound. Taking every
gap as a hard limit would cover it, and would add about the length of a usual gap to every station's vertical bound. It was not built.

## Two faults of the same family

- Ranges that all grew by 47 m a second were fitted as a drift outwards. The hypothesis freed a constant bias, which the older ranges
  then seemed to fix. With a free rate as well, `outsiders_confirm_a_ramp` went from 1.30 of its bound to under 0.7.
- A window with no signal at all limited a ride to its own length, one second, and overrode the ranges' 238 m. It now limits nothing.

## The own position or the pool's

A strong device in a clean venue had a worse 95th percentile among peers than alone. Its own error was put at that of typical
echoes (9 m where it was 2 m), and nothing looked at how far the two positions lay apart.

| Rule | `eight-riders`, good | Five standing at 35 to 40 dB-Hz, p95 (alone 3.4 m) | Four strong beside wrong barometers, p95 (alone 2.0 m) |
|---|---|---|---|
| Expected variances | 96.8% | 5.6 m | 16.0 m |
| The distance apart, as evidence that the geometry misleads | 96.9% | 5.5 m | 4.5 m |
| That, and variances scaled by the residuals | 95.9% | 4.4 m | 1.8 m |
| That, with the scale one deviation higher | 96.4% | 4.6 m | 1.8 m |
| That, two deviations higher (chosen) | 96.6% | 5.0 m | 1.9 m |

The riders are over 16 skies, and the others the median of three. The plain scale let lucky fits of weak grids pass for clean venues.

Five weak devices whose ranges are 60% blocked by 15 m are still worse among peers: 17 to 19 m against 13.6 m. Ten pairs for seven
unknowns cannot show the excess, so the layout claims 5 m and errs by 15 m, and the own grid is too noisy to say so in one epoch.

## Several hidden levels: a layout in three dimensions

Each rule above frees one height. We drew 150 scenarios with up to three rooms at hidden heights of 15 to 150 m, and four had a false lever, by up to 1.21. In one, a faint room
100 m below a hall was laid 130 m to its side. In another, scattered devices 45 m above a hall had no gap in their ranges, so no cut found them.

| Option | Verdict |
|---|---|
| One more free height for each group of barometers | Not built. Barometers that hide a level show no group. |
| Fall back on the reach wherever three dimensions fit better | Not built. Two venues' barometers differ by 11 m, so ordinary overlaps would lose their bounds. |
| Correct the heights in the estimate | Not built. Ranges do not tell up from down, and a group with long ranges also passes for a raised one. |
| Fit three dimensions, and give the bound that shape's lever (chosen, `01ff4f2`) | No false claim in 300 new scenarios and 39,582 claims. |

The evidence is plain. In the failures the solid layout's loss was lower by 5 to 13 for each device. In honest venues it is lower by about 1, since a free height takes up blocked paths, and by
under 2.5 in 98% of epochs. The fit costs 17% of the geometry's time, so a steady layout of `n` devices gets one every `n² / 400` epochs.

The hard part was the tilt, which we had not foreseen. We first laid the shape onto the flat layout and the barometers. It tilted until it matched the very error that we were looking for, and moved the
lever by 3 m where the truth was 129 m away. The vertical now comes from pairs: two barometers that are wrong together still show their true rise. With equal weights, a tilt that levelled two
compact rooms beat the true one, and 3 of about 300 scenarios still failed. Short pairs now count for more, eight directions are refined, and every likely one goes to the bound.

## All the ranges across a gap

The station's vertical bound was 58 m on one sky, and 35 m with no term from the geometry. The limit on a hidden height rests on one range, the bottleneck. We estimated that all the ranges across each gap
would give back 7 m, and built that as the Schur complement of a squared height (`79309bd`, taken back in `6d356a4`).

| Limit | Offset | 5.6 deviations |
|---|---|---|
| The bottleneck alone (kept) | 13.7 m | 22.8 m |
| All ranges, at twice their variance | 13.4 m | 19.7 m |
| All ranges, at 1.2 times | 13.1 m | 17.9 m |
| Needed for a bound of 50 m | 10.5 m | 13.5 m |

It would give about 2 m of the bound, for a solve at each gap. The places take up most of what the longer ranges show, so the deviation of the squared height only falls from 141 to 70 m², and the height goes with its
root. The estimates also lay 1.5 deviations below zero, because the loss rejects more of a short range's excess, so the margin of two is needed. A third of the offset is the floors' own 5 m, whose sign no range shows.

## A height of the whole gap

An aimed search later found a lever at 1.01 of its claim: a faint room 40 m above a compact group, laid level with it. Nine devices are too few for the solid layout to be decisive. The prior on the free height was doubled so that
its tangent reaches the whole gap, but the ranges and the sky narrowed that prior, and the tangent then fell short again. The shortfall of the tangent at the solution's own limit is now an offset. It added 3 m there, and
0.1 m to the mean term of three ordinary scenarios. The case holds at 0.94, so it stays thin.

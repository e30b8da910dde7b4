# Anchors

## The problem

A used device outside a crowd states 10 km, since its signal may have been swapped in a tunnel. One and three used devices in a hall had no good fix under eight skies,
though 95% of their errors were within 13 m. Four known wrong answers have twins, so only new evidence can mend them. Ranges to surveyed radios are that evidence.

## The region

The first design gave each anchor a disc of 6.3 deviations, and took the points in all but one of them. Before building it, a Monte Carlo of 400 places gave the share
with a level within 75 m. Its figures are good to about 2 points. One anchor may be wrong, and a ride adds 12 m.

| Design | 6 on a rim of 50 m | 12 on a rim of 120 m | 24 over that floor, reach 40 m |
|---|---|---|---|
| Discs, six exchanges, each 14 m longer for two oscillators 200 ppm apart | 24% | 0% | 1% |
| The same, with the rate measured | 68% | 49% | 18% |
| One joint test in place of a disc each | 75% | 63% | 24% |
| Discs, and eight exchanges among six anchors | 83% | 59% | 37% |
| Both | 88% | 66% | 39% |
| The joint test on eight different anchors | | 91% | |

So all three were built. The joint test adds up the squares by which ranges are too short. Two anchors that bind together then get 4.4 deviations each. Its region has no
corners to list, so a branch and bound over squares finds the farthest point. That also handles any `anchors_wrong`, and several lists, without a further case.

The last row shows that the best use of eight turns depends on the place. So the device chooses greedily, by the misfit that it expects on a ring about its last fix.
Lone devices, 96 and 48 of them, gave these good-fix rates:

| Ring | 35 m | 28 m | 22 m | 16 m | 10 m |
|---|---|---|---|---|---|
| 6 on a rim of 50 m | 86.7% | 90.2% | 89.8% | 89.3% | 85.5% |
| 12 on a rim of 120 m | 85.3% | 91.4% | 92.9% | 87.0% | 31.6% |

It is 25 m. **A wrong guess:** the first ring was 50 m, so that a round stopped as soon as it was just good enough. It used four turns, and gave 75%, because every
lost result and blocked path spoilt a fix. At 42 m, one exchange for each anchor gave 78%, up to two 85%, and up to three 85%.

## The oscillators

With timestamps, the anchor times its turnaround on its own crystal. Measuring the rate from earlier exchanges is not enough, since the device's oscillator may have
stepped a moment ago, or steps within the exchange. But a step that shortens the range by *x* also moves the measured clock offset by at least *x* from its prediction.
So the device adds that surprise to the range whenever it is positive. On paper that costs about 1 m. The first two rounds with an anchor have no prediction, and pay the 14 m.
A step of the phase within the half millisecond of one of those exchanges is not allowed for.

Asking anchors for plain distances would have been simpler. It would also have made the world kinder than the radios that the peers use.

## Rides

All of a round is asked at one instant, 0.3 s before the fusion, and the ride's 12.6 m is added to the level once. Rounds are never mixed: a second costs 100 m, and another
anchor may have been the wrong one. For the same reason **the repeated ranges of a standing device give nothing**. No motion sensor shows that it stands.

An accelerometer does help. Two regions 7 s apart limit the mean velocity, and the sensor limits the change since. The ride's term falls from 12.6 to 5.2 m.

These were rejected on paper:

| Idea | Why |
|---|---|
| Ranges also as lower limits | `bad_ranging` adds any length, and a blocked path's tail at this risk is 300 m |
| Learning the radio's noise from repeated exchanges | About 3 m, for the premise that the noise is the same for every anchor and minute |
| Taking the start of a ride as rare | A steady ride under a repeater is not rare in the envelope |

## When the other bound is not believed

The smaller of two bounds is false if either is, so taking the smaller mends no twin. Always stating the anchors' level would mend them all. But by the Monte Carlo, eight anchors would
then take a crowded station from nearly all good fixes to about two thirds, and a crowd that merely hears the next venue's anchors to none. So the level stands alone in two cases:

- The device is solo, or uses beacons and either hears under ten or is too faint for a place of its own. These twins work at any offset, and such a device seldom has a narrow bound to lose.
- The fix is outside the region. The twin of ten under a liar needs a jump of 400 m, which any region narrower than that shows.

A crowd with a narrow bound therefore keeps watch, with three exchanges in every third second, and in every second while it has no fix. On `life/station`, cut to 70 s
under four skies, that took the any-age rate from 86.9 to 84.8%. **What remains:** ten or more that are moved together by less than the region's width, and are a fifth of a crowd
that none of them hears. [The own signal has since come to show that](../bugs/beacons-list-only-a-crowd-of-liars.md). A bound no narrower than the smaller of the anchors' level and the own grid's would
mend it, for every device that uses beacons. That was not built, since it would widen every crowd's bound to about a lone device's.

Faint devices were first exempt among ten, and eleven liars then gave false claims under three skies of three. Next a device counted as faint in any second without a place
of its own. That cost `life/station` 5 points under one sky, because such a second finds only the watch's old ranges.

The level is applied to the output alone, after the fusion. So steering, sleep and refusals are as they were. The price is that anchors give no fix where the satellites bound none,
which is 1 to 3% of a lone device's seconds at 15 to 20 dB-Hz.

## What it gives

Over 16 skies on correlator signal, with no violation and no false claim:

| Case | Good fixes | Worst sky |
|---|---|---|
| `equipment/anchors`: one used device | 83.7%, and 85.6% with that day's later changes to the signal | 52% |
| The same with distances alone; with an accelerometer | 83.1%; 88.6% | 49%; 66% |
| Three; five | 88.8%; 91.6% | 67%; 68% |
| The strong devices of `mixed/street`, with 4 anchors | 98.9% | 97.5% |
| `radios/short-ranging`, with 24 | 63.3% | 48% |

The code takes 0.09 ms of CPU a second on a lone device that makes all eight exchanges, which are 6.4 kbit/s.

## Short ranging

With 24 anchors and a reach of 40 m, a device hears 2.7 on average. If one may be wrong, two give only the union of their discs. Three skies of `radios/short-ranging`:

| Case | Good fixes |
|---|---|
| No anchors | 54.8% |
| One may be wrong; peers keep 3 turns | 68.8% |
| The same; they keep 2, or 4 | 70.3%, 69.3% |
| The same; anchors get their turns from a bound of 50 m, where it is 65 m | 66.9% |
| None may be wrong | 97.6% |

So no schedule reaches 85% there. It takes more anchors, or a layout's bound that says where its folds lie and not only how far.

## What a lone device still loses

Later, 16 skies of `equipment/anchors` gave 86.4%, and 57% at worst. The anchors' level spoils 7.6% of the seconds, and errors over 15 m spoil 4%. If no anchor may be wrong, the rate is 92.3%.

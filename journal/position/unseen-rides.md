# Rides that nothing has seen yet, and a turn that the sky gets wrong

## Problem

A vehicle can pick a device up at any instant, and its sensors do not notice. The bound had three separate
margins for that: 1.6 m in the geometry, up to 22 m when the pool lost power, and 30 m for two epochs when the own
grid lost 5 dB. Scenarios that repeat short rides at 12 to 30 m/s came to 0.98 of the bound, and 40 variations of
that one broke it in 4. The near misses were alike: 40 to 70% of a hall picked up 0.5 to 2.5 s before the fix.

| What the printed internals showed | Cause |
|---|---|
| No own grid, or its fifth best satellite down by just under 5 dB | The rule needed a grid, and was a step |
| The third second of a ride | The rule ended after two, and the ranges had not caught up |
| A lever error of 46 m in the geometry, and 88 m in the fix | A blind grid kept half its share, so the lever was to a middle that had no part in the fix |
| A layout 47 m wrong, and trusted | The count of outliers among the newest ranges did not fire in any of the eight cases read |
| 232 m, from one mirrored peer that had stayed behind | The device was in the majority, which counts as at rest, so it never had to find its own signal |

## A least bound in place of two margins

A ride is a fault of its own, like a wrong satellite, so it needs a maximum and not a sum: the way that the device can
have gone, plus the usual errors. The share of its usual power that the own grid keeps is the share of the window before any
step in speed, which dates the ride. With no grid, or a weak one, the ranges limit it. In 10,000 logged fixes the
part of the error from geometry stayed near 20 m plus the geometry's own bound. That limit is fitted, not derived.

The first version (b2c2e51) lost two things that I had not expected. A repeater or a strong satellite hid the loss,
and a grid vouched for a velocity that only the peers had. Short links also keep a layout blind for longer, since the pairs
that would contradict it go out of range. Each needed a term.

The least bound costs 0.03 points of the good-fix rate among 20 devices, and 0.2 m of the station's median bound (16 skies).

## The upset

The mean loss of the newest ranges is about 0.55 ± 0.06 at rest in a hall, and 1.1 to 1.6 a second after half of it has left.

| Rule | Worst ratio in 20 variations of one ride |
|---|---|
| Count of outliers, with a rival place that grows from 2.5 σ of the mean loss | 0.92 |
| That, and an upset from 4.5 σ | 0.81 |
| The same without the count (523a96b) | 0.81 |

The graded rival cost 0.19 points among 20 devices, by firing in calm halls, and was removed (8214a33). A version on the device's own ranges
alone cost 0.45 more. An upset from 4 σ gave the station 99.53% against 99.60%.

## The device that sat 55 m off

We had blamed sky positions biased by wrong milliseconds. That was wrong: they were sound. After the clocks stepped, the
layout was rebuilt with seven devices mirrored in the line that the rest of their venue happened to lie along. Its two
challenges ran while only a third of the sky positions were back, too few to start from, and the next was ten seconds later.

| On the commit that showed it | Worst ratio |
|---|---|
| As it was | 0.98 |
| A young place may not outvote its own sky position | 1.00: that position was pulled towards the wrong place |
| Challenges go on for four epochs after the layout is trusted (8c7d14b) | 0.36, and unfolded in the first |

## A turn that rests on a few

A small room 200 m from a huddle holds nearly all the leverage on the turn. Under a repeater that a fade hides, its sky positions
turn the layout until every peer agrees with the repeater. Four of 50 variations broke the bound, by up to 1.36.
The bound now reaches the turn that the other evidence gives. At first it did so for every device, and the huddle lost almost
all its good fixes (1 of 1,546 in one run). But the false turn suits the liars' grids, so it misplaces only the devices out
there, and only they pay. One variation then still failed through the solo fix, since the peers seemed to vouch for the own grid.

A reflection in one of two venues turned the layout by 0.3 rad, but came to at most 0.69 in 140 scenarios. It was left.

Two rounds of variations of those cases broke a bound again, and three causes followed. The liars had chosen the mirror image.
Their own grids shortened the lever, on which the turn's term and the hard limit rest, so the lever is now also taken without
the nearest fifth. And their places were in doubt just because they lied, so a ranking by leverage kept them and dropped
sound devices; the farthest in metres are now tried too. The worst cases were 1.01, 0.95 and 1.06. Forty variations of the last reach 0.75.
A further round gave 1.38: just after links returned, the layout held 15 of about 45 devices, and liars gave five of its nine
sky positions. A layout with under 45% of the devices in reach now has no known turn, and that case gives 0.59.
Each round so far has found a new way, so we expect more.

## A ride that passes for a turn

One of two venues, 60 to 270 m apart, is carried across the line between them. Of 400 such scenarios 5 broke a bound, by up
to 1.22, and 19 passed 0.8. We had blamed the sky positions of blind grids, but those only fail to correct the turn. The least
bound should have held, and did not:

| What the printed internals showed | Change |
|---|---|
| Ranges follow such a ride with no strain, yet they limited its length | They do not where the lever is over 4 of the layout's narrowest deviations |
| Riders kept 50 to 75% of their power, and one good window erased a ride of 7 s | A second count of low power, which falls only as fast as it is disproved |
| 274 m of error after a ride of 206 m | A factor of 1.7. We think that the satellites which riders keep pull the solution apart |
| A ride from the first grid on shows no loss (4 of 24 variations failed) | The first 15 grids date nothing (the same 24 reach 0.58) |

The first version held the usual power itself while it was lost. That cost 0.14 points among 20 devices, and a variant 0.21.
A separate memory for long layouts still cost 0.10 with the limit at 3 deviations, and nothing at 4.
Then 636 fresh scenarios with other faults beside the ride had no violation; their worst, 0.95, led to the last row.

Long layouts pay. With all the changes of that time, 32 small random scenarios fell from 26.4% good to 25.7%.
A ride that starts before a device's first grid and stays hidden for over 15 s is still not in the model.

## Tried, with no gain

- Step trails only from a trusted layout, for a slow start of the turn with no sky. The worst ratios of 800 bench runs
  stayed at 0.78 and 0.76, and the bounds grew.
- Aligning each peer once, not twice, at the deadline. All aligning is 0.08% of the CPU, and the reference can move between the two.
- Doubting the sky positions of grids whose level has decayed. When one of two venues is carried sideways, its blind grids echo
  their references and confirm a turn that is 0.65 rad wrong; only the open mirror image and the least bound cover it. A doubt scaled by
  the power shown, with a tighter cut on faint positions, took the worst of 90 variations from 0.79 to 0.74. It cost 0.05 points in the
  station and 0.11 in `deep`. The tighter cut alone gave 0.78. Neither was kept.

## The false turn, again

"It misplaces only the devices out there" was wrong. A false turn swings everyone about the middle of the sound devices, and
it had only seemed otherwise because they stood in one huddle. One of 200 variations carried that huddle 57 m, and left newcomers
behind at its old place: they were 38 m off, with a bound of 38 m. Variations of that one failed far more often.

| The turn that the rest give counts | Failed | Worst ratio |
|---|---|---|
| As noise in the turn, for devices out there (28c521b) | 11 of 60 | 1.30 |
| The same, and as noise about the middle of the rest for the others | 3 of 60 | 1.17 |
| As a bias about that middle, for everyone (c98852d) | 0 of 120 | 0.86 |

The second row failed for the devices out there. Their term went in quadrature with the signal's, and its lever was to the middle of
the whole pool, which they themselves pull outwards. The third costs nothing in a calm hall of 20 or 40.

## The room that is cut off from most of its witnesses

Three variations were left, at 1.4 to 2.2 times the bound: a faded repeater over the far room, while 20 to 30 of the 34 sound
devices were isolated. Each fix below was followed by variations of the worst case that remained.

| Cause | Change | Then failed |
|---|---|---|
| Liars were counted as a quarter of the layout, but can be a fifth of the neighbours. They were then so many that the layout's middle was theirs | Count by the neighbour list; also try those nearest to this device | 16 of 96, worst 1.96 |
| Liars who had left stayed in the layout for 4 s, so one was always among "the rest" | The rest must have a sky position in this epoch | 8 of 96, worst 1.25 |
| The term was right, at 400 m, but the hard limit cut it to 130 to 170 m. That limit weighs peers by their range, and liars are near | It no longer cuts this term | 3 of 240, worst 1.59 |
| Layouts of ten were exempt, in the epoch when their links returned | No exemption | 0 of 140 |
| That took the good-fix rate of 40 devices, a quarter of them cut off, to 84% | Count by the list only while the device is not vouched for; 93% | 1 of 300, at 2.34, and 10 of 60 near that one |
| The room had vouched for itself | No vouching while the turn rests on the device's own group | 2 of 100, worst 2.17 |
| It still could while it was over a fifth, outside the envelope, and the trust lasted | A room that stands apart is doubted as a whole, trust or not | 0 of 220, and 0 of 200 on new seeds |

The price is in that partition: 96% good fixes in 0.1.0 and 93% now, on four seeds. Calm halls of 20 and 40 did not move.
Every one of these states is reached from outside the envelope or at its edge, as peers come and go. A count that is right for
this epoch is not enough, because trust and trails remember earlier ones.

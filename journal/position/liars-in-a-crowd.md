# Why a few liars gave a whole crowd 10 km

All runs here are in virtual time, with the correlator signal, on each file's own seed.

## The problem

Seven liars among 146 devices put every sound device of `stadium-exit` at 10 km for 17 s. In `mall`, devices that restarted stayed there for 15 s. A hall of faint devices
beside a street of strong ones that it could not range stayed there for good. [The first look](what-overlaps-still-cost.md) guessed that liars are strong and apart, and so pass for
the five who expose a wide repeater. That guess was wrong. Printing the watch's candidates in each epoch showed that the liars' own signals followed their ranges, with log odds of 13 to 18.

| Scenario | What held the hypothesis open |
|---|---|
| `stadium-exit` | The liars' start was a rise in power. After it, 31 neighbours had shown no faint grid, and each stayed a candidate without a place for 16 s. |
| `mall` | The same, after the restarted device's first strong grids. The link carried 56 of 104 neighbours, so 41 candidates could never have answered. |
| The hall beside the street | The street's signals agreed within 44 m and had no ranges, so nothing could refute them. That is right. But every faint peer then counted as wrong, wherever its signal lay. |

The first two counted the link's sample twice. The watch already asks for fewer than five devices where it hears a sample, and it waited for the rest as well.

## Options

| Option | Judgement |
|---|---|
| Wait only for the neighbours that the link listens to | Taken. Waiting for the others bought nothing, since the watch dropped them unheard after 16 s. It leaves dead and cut-off neighbours, who stay listed. |
| Wait 3 s and not 16 | Not built. At the envelope's loss of 60%, a fifth of the neighbours are still silent then, and two earlier wrong fixes came from that. |
| Drop the silent candidates once the heard crowd follows its ranges | Not built. It closes the hypothesis, and then suspects nobody. |
| Keep the hypothesis open, and suspect only what the crowd does not vouch for | Taken. The table of states stays as it was, and a wait costs a few wrong peers and not all. |
| Let each device say in its grid that it has excluded a repeater | Not built. It would serve venues that cannot range each other, but it is a second late at every onset and needs a count of forgers. |

The crowd's test uses the places that the geometry has already computed for every grid, so it costs five small fits in the epochs in which the hypothesis is open.

For the hall beside the street, a faint peer is cleared as a strong one is: its place agrees with no suspect. That alone did not help. The twelve strong suspects
still raised the count of wrong peers from 8 to 20, and the count removes the *best* peers of the pool, though the suspects were not in it. A suspect that the ranges do not locate is
therefore left out by name.

## Odds from a risk

The log odds had fixed thresholds of 3 and 6. Their distribution under one antenna can be had without a model of the echoes. Places that scatter about one point correlate with any
layout by *r*, where *r*² follows Beta(1, *n* − 2) whatever the scatter's size. So odds of 6 come by chance in up to one epoch of a hundred. A unit test holds the formula to a simulation.

That was no academic point. A small change of the noise made `seven_under_one_repeater` exclude its repeater after 16 s, and nothing opened it again. The risk of 4e-9 asks for odds of 23 among five
devices. Sound groups of five to seven gave 13 to 22 in `stadium-exit` and `mall`, so that threshold alone would keep them open for good. Odds of 23 close the hypothesis at once, and odds of 6
must hold for three epochs. The second path is not derived, because a standing device's echoes can last that long.

## What went wrong on the way

A generator of random venues under a repeater over 45 to 100% of their devices, with gains from 0 dB, lossy links, short ranging and a second venue, ran with every claim checked.
No bound broke. Five of the first 156 scenarios had a false count of wrong peers:

| Fault | Change |
|---|---|
| In a repeater's first window the places lay between the devices and the antenna. They were within 44 m of the layout, and the crowd vouched for them. This one was new. | A signal that has just risen vouches for nobody. |
| Nineteen faint devices turned strong beside 21 strong ones. Most strong signals had not risen, so it was no change, and 77 claims were false. | A rise counts with the places that are lost. |
| On lossy links, just under a fifth were seen to lose their places while more had moved (three scenarios). | A tenth is enough. Three mixed scenarios lost nothing by it. |

`repeater_found_again_too_late` had passed by luck. Its devices ride at 49 m/s under an antenna that stands still, so they look at the wrong Doppler and seem faint: 10 dB-Hz
on a typical satellite, and 30 to 40 on those across the way. I first thought that the watch had taken them for faint, and made a grid with that contrast a candidate. That keeps
them for a long ride, but mended nothing. The link carried six of the fourteen, no five of those stood apart, and the count refuted them. Many candidates without a place need only three apart
where neighbours are silent.

The opposite fault showed in `open-platform`. Three liars landed among the places of twelve sound devices, 100 m from their own places in the layout. The fit is by least squares, so that group had odds of −7, a repeater
was "seen", and 34 sound devices refused. The crowd may now vouch against such a group, if at most a fifth stay suspects. That scenario went from 80 to 89% good.

My first form of that was unsafe. It took the members on the layout for sound, since an antenna's devices are mostly far from it. But under strong echoes a place's tolerance was
75 m, and a sound venue next door proved the layout. The crowd then overruled a group with odds of −38, and 5 of 16 seeds had false counts. The members on the layout must follow their own ranges too.

Two hundred more scenarios, with rides and liars added, gave two more kinds. Under the worst echoes a risen venue's places scattered, and all signals together reached odds of 33 by the distance to
the next venue alone. Signals that rose together must therefore follow their own ranges. And ten sound devices vouched for seventeen riders without a place, whom they must outnumber.

`seven_under_one_repeater` then failed once more, at odds of only 2.7. Three of its seven had no place, and the other four did not all stand apart, so "ranges are at hand" was false and signals that
merely differed excluded the repeater. Ranges count as at hand whenever most candidates are laid out.

A device under a repeater whose grid holds only noise counts as wrong, and looks deaf. I first judged that no device could count those, and was wrong both times.

- In `riders_never_find_the_repeater` the satellites across the way came and went, and a rider passed for deaf after 4 s without one. It stays a candidate until it has a place.
- In `ride_hides_a_repeaters_start` a faint venue starts to ride in the instant in which a repeater begins. Taking many mistuned signals for a change cut the false counts from 290 to 10, all in
  the first two epochs. I expected that calling every mass loss of signal a change would cost each fade and tunnel 3 s. Measured, it cost nothing in fades of 8 and 12 dB, in two tunnels or in `abyss`,
  on one seed each. A loss by half left one false count, and a loss by a fifth left none.

We also weighed leaving out every grid that has lost its signal, with the count of wrong peers unchanged. We measured each grid's power at the joint peaks in the failing epochs of
`ride_hides_a_repeaters_start`. Of the 17 wrong peers of one device, eleven held about a quarter of their usual power or less, but six held the antenna's signal, one at over 100 deviations. So that
run would pass, but only because six is under eight. Nothing limits how many faint riders keep a few satellites in their cells, and the claim would be false again in a larger crowd. The
change would also harm two things. The pool dates a ride by the power that it has lost, and without those grids it would show no loss. And after a fade of 10 dB a sound grid looks the same
for some seconds, while it still holds most of what a fix needs. We left the case open.

A hunt then found 16 of 41 strong devices under an antenna 437 m off, with 69 false counts. Eight had no place and the rest were at most a fifth of the candidates, so every group was
refuted, while the crowd's layout showed 15 signals in doubt. The hypothesis stays open while over a fifth are. One count stayed false in an epoch in which the crowd could not vouch, so that doubt lasts three epochs.

With GPS alone that scenario still has false counts on some seeds, and one is kept as `weak_repeater_over_two_fifths`. Counting peers that had lost a strong signal as suspects mended none of them, and cost
`open-platform` 3.6 points, so I left it out.

## The numbers

These are of the first changes alone, with the geometry and the link as they were.

| Good fixes | Before | After |
|---|---|---|
| `stadium-exit` | 40% | 86% |
| `mall` | 87% | 98% |
| `mall`: restarted devices are within 75 m after | 17 s | 3 s |
| 30 faint devices beside 14 strong ones, with ranging of 60 m | 0% | 70% |
| Three venues with ranging of 80 m, one of them strong | 34% | 77% |

What is left in these is mostly the `geometry` and `ride` levels.

# What a fix's witnesses prove

## Problem

Repeaters had caused more sweep failures than any other fault, and each had been met with one more guard. To find the rest
we wrote scenarios of 12 to 36 devices in which a second venue, at the same spot, holds exactly the liars. A fade, a restart
or a bad link can then hit just them, or just the others. All runs are virtual, on the correlator signal.

| Scenarios | Code | Failed |
|---|---|---|
| A repeater with one to five other faults at random | a047d99 | 0 of 367 |
| A repeater that a fade of 12 to 26 dB hides, and few peers heard | a047d99 | 13 of 400 |
| A repeater from the start or a restart, and few peers heard | a047d99 | 3 of 400 |
| A repeater in a small group, and then a crowd | a047d99 | 3 of 200 |
| A full fifth of liars, 35 to 170 m off, a few times louder than the rest | df9211a | 13 of 685 |
| Variations of a huddle with six liars 200 m from it | 571de1c | 5 of 88 |

Random overlaps found nothing. Every failure needed the repeater's 20 dB to be hidden, or never to have been seen.

## Causes

- **Trust was a flag.** Three liars who were alone vouched for each other, and the flag stayed up when 18 sound neighbours came.
- **Power was the only sign.** A repeater that started with or under a fade moved the signal 130 to 290 m, and the device
  followed it without a doubt.
- **A peak is 300 m wide.** Peers who looked 430 m away, or whose signal was 100 m away, still had power at the liars' peaks.
- **The gate sides with the weight.** Liars three to eight times louder than the rest pass the limit on power and lead the sum.
  The gate then throws out the sound peers, and the few that it keeps by luck confirm the fix.
- **An open layout agrees with anything.** The device's own sky position settled it, so every peer bore out the repeater's place.
  The pooled bound was honest, at 800 m. The solo fix that the new trust allowed was not.

## Design

A fix counts how many of its strongest peers it can spare (`Testimony`). That one number says whether the fix may go out, and
a device keeps it as its trust, which lapses by itself when the neighbours grow to five times as many. It replaced two flags
and five separate fifths. A leap of the signal, a threefold rise or being outvoted sets it to nothing.

When a fifth of the neighbours hold 40% of the weight, the slopes of all the others, gated out or not, give a second place
and its error. If those others dissent, are outshone or cannot place it within 160 m, the bound reaches that place.

## What the second place costs

The good-fix rate of 40 devices, a quarter of them cut off from the rest, on one seed:

| The bound reaches the others' place | Good fixes | Failed, of 36 hard scenarios |
|---|---|---|
| Never | 88.4% | 13 |
| Whenever a fifth hold 40% | 77.3% | 0 |
| Only on dissent or 2.2 times the power; the own grid no witness | 82.8% | 1 |
| Only on dissent or 2.5 times the power; a trusted own grid is a witness (7e8b7a5) | 88.3% | 1 |
| The same, with noise taken out of the power, even weights, and blindness as a third cause (44ea605) | 87.0% | 0 |

The second and third rows were not committed. With nine peers heard and seven possible liars, the two that remain always
give a wide reach, so an unconditional rule punishes every small partition. `station`, `station-20`, `deep` and `bad-day` did
not move beyond their noise. Availability fell from 43% to 26% at 70% loss, where a device that once loses its trust seldom
hears enough peers to regain it, and from 94% to 87% on 45 kbit/s.

## Wrong guesses

- We expected the others' place to be unbiased. It read low, since a liar or two stay among them and weigh ten times as much.
  Even weights and a factor of 2 on the distance mended that. At 1.5, one scenario still reached 1.01.
- A leap was first measured against half the bound. The epoch of the leap has a wide bound for that very reason, and a step of
  100 m passed. It is now five expected standard deviations, between 40 and 130 m.
- A false lock with half a sky and a reflection (0.88 of its bound) looked like a search that had fitted four peaks where we
  allowed for three. Allowing for four changed nothing. Two noise peaks had outvoted the fifth true one, and that excluded peak
  still counted as proof of the lock.

## Pockets

We had left three close calls, at 0.85 to 0.88 of the bound, as the limit of what can be known. Each had violations next to it.
A row is `canopy sweep --near` on the worst variation of the round before, with the same seeds before and after.

| Cause | Change | Failed before | After |
|---|---|---|---|
| A quiet repeater draws a trusted device 90 m off in steps too small to be a leap, and then its sound peers fall silent | `Anchor`: a fix that liars could lead, over 30 m from the last place that peers bore out, has a bound of that distance plus 45 m | 2 of 80 | 0 |
| A pocket of liars counts liars by its own short list, as its links come back | A device that outshines a peer, or its own past, counts by the longest list of the last 30 to 60 s. That count used to fall by one an epoch | 7 of 40 | 0, with the check for a late list below |
| Far liars turn the layout, and the doubt about that turn dips for one epoch | A device that nobody has vouched for keeps that doubt for 5 s | 1 of 40 | 0 |

The first anchor was simply the last firm fix, and failed in 2 of 160 further variations: the epoch in which a repeater starts
to pull still passes as firm. It now moves a quarter of the way to each. Adding the reach of the other peers to its 45 m took a
partition's good-fix rate from 86.0% to 84.5% on one seed; without that, four seeds were unchanged. Keeping a newcomer's doubt
about the turn made a restart take 5 s instead of 3, so only a device with five fixes behind it keeps it.

## A late list

One to three devices have only ever been under a repeater, and a crowd comes into reach just before a whole second. Our first 78
scenarios found nothing, because every device renewed its list on the second too. Once the liars had started half a second
late, 51 of 100 failed, and the worst that we saw was 7.6 times the bound.

The only sign is a greeting from a device that is not in the list. Power is none, since the device has no history to compare
with and a small group outdoors is as loud. A small group that gives no fix while it hears such a device failed in 0 of those
100, and the availability of twelve groups in strong signal went from 99.85% to 99.77%.

## What is left

If no greeting has arrived by the deadline, the device has exactly the inputs of a sound small group at the repeater's place.
With delays of 300 to 700 ms, 6 of 40 of those scenarios still fail, for the one epoch until the list comes. To close that, a
small group would have to give no fixes, or give them 2 s late.

Liars of the same power as the rest, who are most of the peers heard, and lie about as far off as the bound is wide, cannot be
told from the truth by a device that has no anchor.

## A near miss that was no repeater

A sweep of repeaters and fades reached 0.97 of a bound, and we read it as one more liar. The venue was on the South Pole. East
and north are those of the reference, so they turn when it moves there, while the layout keeps its bearing. The bound now grows
by the distance to the middle of the peers, times 100 m over the distance to the Earth's axis. On 30 other seeds of that scenario
the worst ratio fell from 1.51 to 0.76. A frame that does not turn would be the cure; this only covers it.

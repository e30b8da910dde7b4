# Silence as evidence: pips

Runs are virtual, on the correlator signal. Rates are the shares of good fixes from 20 s on, in runs of 45 or 50 s.

## The problem

By beacons, twelve devices within 25 m of one point (`hard/pilot`) stated 13 km, though their errors were 3 m. Five neighbours who would expose a wide repeater might always have come and gone unheard.
The group's signals then had to prove its shape at log odds of about 21, and reached 13. Switching parts off showed what could be won, on one seed:

| | As it was | With a list | No neighbour is unheard | No test for a repeater |
|---|---|---|---|---|
| `pilot` | 0% | 57% | 62% | 62% |
| `life/stragglers` | 70% | | 96% | 96% |

## What limits any protocol

Each of the five has had a witness's link for 4 s, and may lose 60% of its datagrams and take 0.7 s. About 3.3 s of its datagrams count by the time of an answer, and each lost one is worth log odds of 0.51.
A tight group can supply two of the five, since one ride may have parted it. So three must be unheard, and each datagram a second is worth 5. Silence alone would need four a second, or six where the group can supply three.

The budget counts lost datagrams, and holds beside 320 neighbours that are cut off, or 2,000 that come at once. A listener therefore affords about 100 bytes a second from each neighbour that may be there.
That is 0.9 signed beacons of 114 bytes, or three datagrams of 31. **The cost of a chance is the size of the datagram, so the cure is a smaller one, and it still cannot reach the whole risk.** The odds of silence must be added to those of the signals.

## Options

| Option | Result |
|---|---|
| Signed beacons three times a second | On paper it passes the budget beside 107 neighbours that are cut off. |
| A huddle asks, and only those who hear it answer, quickly | On paper. It costs other crowds nothing, but 2,000 that come at once answer with 1 MB a second. An answer that backs off by its sender's crowd fails the three who alone of a crowd are in reach. |
| Walkers' Doppler shifts, which a repeater's still antenna does not show | We expected log odds of 10 to 20 from each walker. The slices of `pilot` gave 1.7 at the median and 8 for the group, and nothing without the best fifth, who may be liars. Twelve walkers under a repeater with no direct path reached 25 in a tenth of their epochs, so our model of the echoes was wrong too. Not built. |
| Odds that add up over epochs | On paper. A repeater may begin unseen and hide a ride, so this needs a prior on the two together, and standing devices' echoes persist. |
| **Pips** | Below. |

## The design

[The manual](../../docs/derivations.md#silence) has the odds. These choices keep it small:

- **A pip needs no proof.** It can only show a stranger, which takes the silence away and leaves the old bound. Its two bytes only let a listener tell those that it lists.
- **Any news ends the silence for 5.5 s.** Given the list at the start, the unheard among the five are then a fixed set, so no factor for their choice enters. Counting from the last stranger would choose the window by the data.
- **Pips take the place of cells,** so the reserve for 320 stays as it was. They also count in the census, or the starved calls would have left more hidden. The hidden of `pilot` fell from 2 to 0.
- **Two groups take turns,** so half the budget buys half the odds.
- **A listener tests the pips on its own neighbours.** Five datagrams from one of them without a pip show an older release, or a network that drops them.
- **Groups under ten do not listen.** Their bound is their own grid's anyway, and only a beacon shows how long a passer-by has stayed.

Every device pays 78 bytes and 2.5 datagrams a second. A listener among 16 receives 38 more.

## What each part gains

| | `pilot` | `stragglers` |
|---|---|---|
| Before, on the seed above | 0% | 70% |
| Silence in steps 2 and 4, for tight groups (0f2c151b) | 62% | 97% |
| Skies 2301 to 2304 at 8a684e8c | 4.6% | 79.0% |
| The same skies with pips, and that day's other changes | 52.5% | 92.3% |
| The same with a list | 62.6% | |

In `pilot` the signals still fall short in 9% of the seconds, and the ride sets 32%, with or without a list. Twelve real daemons had 45% from 16 to 36 s, on one seed.

A trace of the metro's lines then showed a second use. In a hall of 14 at 12 to 17 dB-Hz, a knot of four whose signals agreed counted as wrong in many seconds, since its antenna's five might all be unheard.
So step 4 takes the odds for each antenna, and every group of 10 to 24 listens (3a30452a). Seventeen devices within 60 m, with churn and then 25 arrivals, went from 55 to 63% and from 56 to 58% on two seeds, by listening alone.
For some seconds after those arrivals swamp the pips, about three more count as hidden than without them.

## Checks

Twenty-four audited runs put 14 to 22 devices under a repeater, 0 to 900 m off. Three to five of them were carried 100 m away, and started at 13 to 17 s on a link with 60% loss and up to 700 ms. Some runs added a ride, liars or loss for most others.
Their 3,676 covered fixes, of which 1,381 were under the repeater and 1,311 had a bound under 250 m, had no violation or false claim. Six of the runs had no covered fix.
Of 1,197 epochs under the repeater in which a device had silence, none passed the test. The design allows 8e-4 where no five are there at all, which is outside the envelope.
A hunt of 12 scenarios from seed 77000 found nothing in 2,890 covered fixes, but few of its bounds were narrow.

## What it assumes

The envelope's five are witnesses but for the repeater, and a witness is sound. The checker is stricter, and also counts a forger that withholds its beacons among them. Such a forger withholds its pips too.
If three of the five do, only the signals' 8e-4 remains. It also assumes that losses are independent, as the census does, and that a neighbour's steps are at most 0.15 s apart.

## Not done: the check for liars at the fix's risk

A pool that beacons list is [confirmed by the own signal](confirming-a-pool.md) at about three deviations. At 1e-7 that region is the own grid's level, which leaves no good fix at 15 to 20 dB-Hz. Silence cannot help, since the neighbours that make the heard ones a fifth may be switched off.

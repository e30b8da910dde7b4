# What a sample of the neighbours can prove

## Wrong peers

The census took whoever was heard for a fair draw. In a partition three sound devices heard only their own room, which held the
whole wrong fifth, and broke their bounds by 2.8 times. Only the order on the ring is by lot, so the silent among the first ranks
must count as drawn, and any peer beyond them as wrong.

A first trial took the best count over every length of that draw. But the wrong neighbours decide who is heard, and so would decide
the length; by our estimate that multiplies the risk by five or more. The length now follows from the device's own budget. It is
1.05 times the places and three more. At 1.15, which cost `thin-link` two points, a mean of 0.1 to 0.4 peers lie beyond it, and 5 just after a partition.

Two other ideas had failed before: trusting a peer for its history, since the wrong fifth may change each second, and counting only
the grids that came in time, since the liars may be the timely ones.

## Witnesses

The census assumed room for 60 peers where a shared channel allowed 8. A liar with 14 witnesses among 60 neighbours drew none of
them, and broke its bound by 4.5 times. Counting every unheard neighbour as a witness mends that, but gives a sound device among
deaf ones a bound of 10 km for ever.

Rotating real links through all the neighbours would test each properly. At 30 kbit/s that takes the whole budget for 20 s. Gossip
of who has signal would be cheap, but adds bytes to every message. The link asks instead: every datagram has one bit for "I have
signal", and a device with signal among deaf peers greets the others in turn. Sixty neighbours on a shared channel are asked within
16 s. The same search covers a link of 8 kbit/s, which carries no message at all.

The check of claims then found four more false counts, each of which is a test:

| Case | Cause | Change |
|---|---|---|
| 16 witnesses at 60% loss | Three lost messages in a row are common | Patience follows the measured loss |
| A budget that returns from 11 to 300 kbit/s | The link seemed to have room, and to hear no one | Growth reopens the inquiry |
| A crowd fills a slow channel, and leaves | The link had room again, but seven neighbours had refused it | Those who refuse are unheard, not absent |
| A list of 15, 15, 14, 15 | The fifth fell from 3 to 2 for an epoch | The longest list of four epochs counts |

Ten witnesses at 10 dB-Hz showed a quarter of their power for 10 s after a ride at 100 m/s, and the count was false. We guessed that
they had followed a liar along the code axis, and measured the whole width of their GPS slices too. That changed nothing, so the loss
is probably in Doppler. The scenario is still open.

Another case has no answer at all. Without timestamps, neighbours at 10 dB-Hz never found the signal in 71 s, and a strong device's outputs
beside them matched those beside neighbours at −2 dB-Hz. It must take the wide bound in both.

Any unlisted sender used to stand for a crowd. That cost groups of five about 3 points, since every newcomer is unlisted for a moment.
A greeting now says whether its sender is in a crowd.

## Near peers

With the count made this way, the link may choose peers as it likes and pay for it in the count. We ranked them by distance on every
full link (commit 5a57d77), and compared that with the lot, on one sky of correlator signal:

| Scenario | By lot | By distance |
|---|---|---|
| `corridor` | 19.2% | 50.8% |
| `thin-link` | 90.5% | 94.9% |
| `two-decks-slow-mesh` | 83.7% | 87.7% |
| `market-and-cafe` | 79.6% | 79.6% |
| A hall of 160 | 99.9% | 99.7% |
| 70 devices on one channel, with the limit on the fifth lifted | 22% | 0% |

Giving only 60% of the places to the nearest left `corridor` at 29%. The last row is the price: 13 of 21 peers may be wrong, where a
lot would rarely draw so many.

We wanted the gain on thin links too, and the trap `near_forgers` passed. But at 150 kbit/s the same trap made the geometry's claim
false in two of seven seeds, by up to 1.11 times, where the lot's worst was 0.38. The count was true. The geometry keeps forged
*reports* in its solution, and a lot had been hiding that. So at first peers were chosen by distance only where ranging is short. There the far
peers cannot be ranged anyway, and forgers in a corridor reached 0.38 of the claim by distance and 0.46 by lot.

### Half near, half by lot

Once the geometry's bound allowed for forged reports, we expected those four points on `two-decks-slow-mesh`. Choosing all peers by distance gave only 1.5.
A unicast link needs both ends, and the saloon's 54 devices filled their places with each other. The quay then heard its own 20 and five more, on half of its budget.
Two seeds of correlator signal:

| Places for the nearest | The quay hears | Of its own | The quay is good | The scenario |
|---|---|---|---|---|
| None | 44 | 14 | 57% | 85.8% |
| All | 25 | 20 | 61% | 87.3% |
| 70% | 41 | 20 | 98% | 99.0% |
| Half | 44 | 20 | 99% | 99.4% |

The half that goes by lot is what makes the crowd take the small group. It needs no claimed rank, which we had dropped because a forger gains by it.

The choice is not free, even where the top rung of the ladder is already the whole fifth. A lot's lower rungs are smaller, and a choice by distance loses them.
With half of the places near, `thin-link` fell from 97.5 to 96.1%, and `terminal-on-wifi` from 80.9 to 75.9% over four seeds. Those links have 13 and 17 places beside
the fifth. With 24 or more, five other scenarios moved by −1 to +3 points, so the limit is 22. Where ranging is short the nearest still get every place: half of them left
`corridor` at 23.5% against 43.6.

A present peer had two advantages, 6 ranks and a quarter of its distance. A far peer could therefore keep out a near neighbour for good, and the test of a room of 18 had been cut
to 12 to hide that. Among the near only the second advantage remains.

# Bulletins: signed items that any device passes on

A device that had been underground for two hours had no ephemerides, and exited. Anchors and the ionosphere's all-clear also need something from the operator to reach devices that
cannot reach the operator. One store and one relay serve all three.

## Who may sign

| Option, on paper | Verdict |
|---|---|
| A certificate inside each item, from the operator's key | It works with an old member list. But it needs a key format, an order of keys and a revocation of its own. |
| A role in the member list | Chosen. Revocation, rolls, backups and notices already exist for ids. A device needs a list that names the signer, so the guide has a spare certified ahead. |

Under a shared key every peer could sign, so such a network has no bulletins. An item is signed under both generations of a pending roll, and every signature that a device can check must hold.
If one were enough, a peer could spoil the later one, and its copy would end at the roll while it kept the sound copy out.

The operator's notices do not share the relay. They add up where items replace each other, and must reach a device that has no keys in common, so they cannot be sealed. They share the bulk class.
A device now also asks which notices name the signers, since those are nobody's neighbours.

## Never older, never expired

The shelf has no clock. It orders items by their time of issue, and each user judges expiry by the epoch of its fix, which comes from the signal. So a stepped clock can cost a fix and nothing else.

"Has seen" means whole. If a genuine newer head ended the older item, a peer could send only heads and so switch devices off.

The labels go into the log's state, which survives a torn disk, and the signed heads go beside the second copy of the key record, which survives an old or empty data folder. Heads are kept there because a damaged bare
label could keep every later bulletin out. A crash within a second or two of an item's arrival may forget it. All-clears are in the log alone, and last 30 s.

## The relay

| Option, on paper | Verdict |
|---|---|
| Versions in every message | 5 bytes in 78 messages a second are 400 bytes a second for good. One query in 4 s is 60. |
| Holders multicast the pieces in turn | It needs a second design for lists, and a receiver cannot keep it within its own budget. |
| Unsealed requests, as for notices | A replay of 90 bytes would draw 4 kB, and nobody could be blamed for a damaged piece. |
| Sealed pulls, with a ticket that serves once | Chosen. |

The head has a hash of each piece. So a damaged piece costs only itself, a device passes on pieces before it has them all, and unchanged venues are never fetched again.

`relay_bench 2` runs the real link and relay on the world's radios without any signal, with 40 devices of which a tenth hold a bulletin of 5 kB. The table has the seconds until nine tenths have it, over two seeds. Each column adds to the one before.

| Link | First | Overdraft, more air | Share by the waiting | Second source | Refusals free | 45% for 25% | Final |
|---|---|---|---|---|---|---|---|
| List | 7.9 | 8.3 | 7.0 | 7.0 | 6.4 | 5.4 | 5.5 |
| 100 kbit/s | 31.3 | 27.3 | 21.5 | 20.0 | 16.8 | 10.6 | 10.2 |
| 30 kbit/s | over 60 | over 60 | over 60 | over 60 | over 60 | 45.8 | 45.8 |
| 60% loss | 44.3 | 46.2 | 42.2 | 37.4 | 31.1 | 28.0 | 25.1 |
| 700 ms | 15.7 | 15.9 | 14.0 | 13.4 | 12.9 | 11.3 | 11.4 |
| One channel of 6 Mbit/s | 15.9 | 10.1 | 7.8 | 7.8 | 7.1 | 6.4 | 6.4 |
| 120 devices | 10.3 | 10.9 | 8.2 | 8.1 | 7.2 | 5.9 | 5.9 |
| Multicast | 7.3 | 7.3 | 7.3 | 7.1 | 6.7 | 7.2 | 7.4 |
| Multicast, 100 kbit/s | 43.9 | 36.3 | 29.0 | 25.9 | 20.6 | 24.3 | 16.8 |
| A fifth withhold | 9.6 | 10.2 | 8.4 | 8.2 | 7.1 | 6.1 | 6.3 |

No run passed its budget. A fifth that damage, forge or replay cost under a second. Multicast at 30 kbit/s still takes over a minute, and `ThinnestLink.Open…` is its expected failure.

I guessed that short notes starved the long pieces of room, and that lost requests were the rest. The first three changes followed from those guesses and gained less than I expected. A trace showed the main cause.
A holder without room had none for its refusal either. Its asker then charged itself for four pieces that never came, and had no room to serve the ones it held.

Setting 45% aside left a thin multicast link one peer, and so one partner, because beacons take a share too. Room for a few peers is now kept. A holder there also counted only its partners as waiting, and had
hardly any in its first 12 s, so it served at 600 bytes a second beside 10 kB of free budget. It now counts all neighbours, each for a minute at most, so that liars cannot keep its peers out.

## Results

`scenarios/equipment/bulletins.toml` with a reference barometer, skies 1 to 16, correlator signal, audited: no violation and no false claim. In 15 skies every device had a good fix within 20 s, and nine tenths within 10 to 14 s.
With ephemerides for all, four of those skies take 7 to 8 s. In sky 12 none of the 49 devices drew a bulletin, which has a chance of 0.6%, and none had a fix. The mean is therefore 93.8%.

| Four skies, all with ephemerides, from 30 to 45 s | Good fixes | Median bound, m | Peers |
|---|---|---|---|
| No bulletins | 99.96% | 34.6 | 37.8 |
| A tenth get them | 99.96% | 34.6 | 37.9 |
| The same, and the last expires at 25 s | 100% | 34.8 | 37.7 |

The busiest 5 s of a start rise from 155 kbit/s to between 178 and 212. By `perf`, bulletins take 0.2 ms of CPU for each device-second of the first 30 s, which is 2% of the device's work on correlator signal.
A full link loses one or two of its 67 peers to the 2% that is set aside, and has them back when the bulletin expires.

A neighbour without ephemerides is a witness to the envelope, and looks deaf. The census already counts the deaf as possible witnesses. Twelve audited runs with repeaters or liars among such neighbours broke nothing,
and nor did 38 scenarios of `canopy hunt --threats bulletins`, whose worst error was 0.33 of its bound. That is a small hunt.

# Riders enrol themselves

## The problem

Only the offline operator's key could make a device's secret, and every device held every member's public key. With a million members that list has 116 MB, and each revocation changes a quarter of it or more.
A rider was unknown until everyone had a new list. [The first design](device-keys.md) had said that many millions would need certificates.

## The design

The member list stays, for the operator's own equipment, and with it all that orders lists, rolls keys and replaces an operator's key. Three things are added, and each has one rule.

| Thing | Is | Its rule |
|---|---|---|
| Enrolment key | A listed member with the role `enroller`, and a secret for each day | It forgets each day's secret when the day ends |
| Card | A rider's day and public key, signed with that day's secret: 98 bytes | It counts if the ledger delegates its id and day, and revokes neither |
| Ledger | Delegations and revocations, end to end, under one seal | A device takes one that its operator's key has signed, and that has all that its own had |

The key of the messages follows from the ledger's hash. A device hands it to a member under their pair's key, and only together with the whole ledger. So whoever can give the key knows who must not have it.
A device seals no message under a key whose ledger lacks a revocation that it has read. That one check covers a restored operator, a list that is newer than the ledger, a notice, and a full disk.

Without a ledger no byte on the link changes.

## Options

**Replace the list wholly.** Signers, anchors, terms, rolls and `reconcile` all rest on it, and have had most of the bugs. As a member, an enrolment key gets rolls, new operator's keys and its group key from that code unchanged.
The price is that nothing large could be deleted, and that a network which has listed 40,000 devices keeps their list until it revokes them.

**"Revoke what was granted after id N", or after a time.** This was the first plan, and is wrong. A thief signs any date, and signs an early id again for a key of its own. A point means something only if the thief cannot sign before it.
Hence a hash chain of secrets, whose public keys the ledger lists: 32 bytes a day. An operator's signature on each day's key would add 96 bytes to every card instead.

**A signature on each revocation.** A set of those merges without any order, but 10,000 take 800 kB. One seal on the whole takes 40 kB, and any holder can still make the update for any older copy, which is the missing end and the seal.
A restored operator then forks the ledger. Devices learn the revocations of both sides, and `reconcile` appends what either lacks.

**Broadcast encryption for the new key.** Subset differences need about 1.25 keys for each revoked id, or 400 kB. **A key for each sender** needs a handshake with each of its 120 listeners.
**Fetching it from the service** would leave a crowd on unicast for good, at 27 revocations a day.

**Cards on request.** A newcomer would pay 280 bytes and a round trip for each of 170 neighbours. Worse, the census takes a beacon that did not come for a device that is not there, and a beacon without its card would be such a one.
So every beacon has its card. Beacons are sent as often as before, which keeps the census's rates the same for devices with and without a ledger. Where the hardware lists the neighbours there are no beacons, and cards do come on request.

**Implicit certificates** would save 64 of the 98 bytes, but libsodium has no such construction.

**Ids in sequence.** An id is a place on the ring, so a rider could time its request to land beside a victim. They are drawn at random. A restored file of grants then also repeats an id only by chance.

**Expiry by the device's clock.** A clock that is a month fast would refuse every peer, and so never learn the time. Until the signal gives the time, a device goes by the earlier of its clock and the latest day on any card that it has seen.

## Measured

`bench/host/daemon/enrolment.py` drives the real commands with 1,000,000 riders of which 10,000 are revoked, beside 20 listed devices. The script and the service shared one core of a busy machine.

| Figure | Measured |
|---|---|
| Bytes that another device fetches for an enrolment | 0 |
| For a revocation, with the new key | 253 from a peer, with headers; 585 in a renewal |
| A rider's files | 135 kB, of which 129 are three copies of the ledger. Its record reserves 67 kB more against a full disk |
| First enrolments a second, each with the whole ledger (60 kB) | 1,930, at 0.47 ms of CPU. One at a time, each waiting for the disk: 550 |
| Enrolments of riders that have the files | 4,200 |
| The service | Starts in 1.8 s, and takes 136 MB |

`riders_bench` runs real links with real cryptography on the tests' mock network, which delays by 0.1 to 0.3 s and loses 2%. Each pair is a member list, and then riders. One seed each.

| Link, crowd | Peers | kbit/s | Wait for 20 peers, s | For 80% of them, s | A revocation reaches all, s |
|---|---|---|---|---|---|
| Beacons, 60 | 58; 58 | 199; 205 | 1.68; 2.12 | 2.92; 3.78 | 2.0 |
| Beacons, 2,000 | 86; 79 | 281; 277 | 2.45; 2.65 | 5.80; 6.30 | 6.9 |
| Unicast, 60 | 57; 58 | 281; 286 | 1.45; 1.95 | 2.28; 2.78 | 1.6 |
| Unicast, 260 | 57; 57 | 280; 284 | 1.65; 1.95 | 2.35; 2.95 | 2.9 |
| Multicast with a list of neighbours, 60 | 58; 58 | 175; 175 | 0.75; 1.75 | 0.75; 2.25 | 1.7 |

No link passed its budget. The link's CPU was 3.35 and 3.07 ms a second among 60 by beacons, and 8.8 and 7.8 among 2,000, with the mock's own. The machine's load moved those by 20%. By count, a card costs one verification for each neighbour, once.

`EnrolmentHistories` has an operator, a service, a thief and four devices, and kills half of all commands at a random write. It held in 148 histories of 50 steps. It gives only the service wrong clocks, and steals only the enrolment key. `Revocation` does both to the operator, without a ledger.
Three virtual runs without a ledger, by unicast, by beacons and with guests, wrote the same files as before, byte for byte.

## What went wrong on the way

- A guest's first request to a rider could not be sealed, and counted as unanswered. By unicast it had 11 of 12 hosts after 20 s. It now sends the request when the card comes.
- The histories' helper opened a message without a beacon before it, so no rider's message was ever heard, and "the revoked cannot read" held for nothing. The check that all pool in the end showed it.
- A tester, a model, found that `delegate` started a lost service's grants afresh, so that two riders got one id, and that it wrote over a device's key in the folder that it was given. Now only ids that were never delegated start an empty file.
- On real daemons, the same tester revoked a whole enrolment key. Honest riders heard the list's notice of it, but their own cards were void, so nobody gave them the ledger, and they went on pooling with the thief's. A device now exchanges no message with the riders of a revoked key until a ledger says which are sound.
- It also found that a listed device took an expired card for 13 s, since only a rider had a day to go by, and that a rider judged its own card by the wall clock alone.

## What is left

- A revoked rider is not told so by its peers.
- Each revocation makes a few multicasts unreadable, which [tags](../../docs/link.md#tags) take for forgeries. Signatures are then checked again for a minute or so.
- A roll needs every rider to enrol again before its time, since the group key comes only from the service.
- A device learns of a new enrolment key only from a peer that it can already check, or from a file.
- A crowd of 2,000 has 8% fewer peers, since each beacon costs nearly twice as much.
- Where multicast has no beacons, a newcomer waits a second longer, for the cards that it asks for.

# A key for each device

## The problem

Under one shared key a member could send under any id, and so pose as more than the fifth of the neighbours that the bound allows
to be wrong. Expelling one device meant a new key for all. The remedy had little to spend: the whole daemon took about 7 ms a second,
and 60 devices already filled the byte budget.

## Signatures or pairwise tags

`build/bin/seal_bench` (first in bd99634) seals and opens a grid of 180 bytes and a report of 84 in each way, and divides a
budget of 300 kbit/s by the result. Times are for one AMD EPYC core. The losers exist only there.

| Scheme | Bytes | Peers | Seal, us | Open, us | ms a second |
|---|---|---|---|---|---|
| **Unicast, pairwise tag** | 332 | 51 | 0.7 | 0.7 | 0.07 |
| Unicast, one signature for all and a tag | 396 | 43 | 0.7 | 48.5 | 2.1 |
| Unicast, each datagram signed | 380 | 45 | 17.4 | 47.9 | 2.9 |
| **Multicast, signature** | 375 | 90 | 17.4 | 47.9 | 4.3 |
| Multicast, a 16-byte tag for each receiver | 923 | 36 | 9.0 | 0.6 | 0.03 |
| The same, cut to 8 bytes | 725 | 46 | 11.4 | 0.6 | 0.04 |
| The same, cut to 4 bytes | 591 | 56 | 13.7 | 0.6 | 0.05 |

By unicast, tags win on both counts. By multicast every receiver pays for every other's tag, so the load grows with the square of
the peers, and even 8-byte tags give fewer than unicast. At 100 kbit/s the order is the same: 26 peers signed, and 16 to 23 tagged.
Tags would also need the sender to know who listens, which brings the greetings back. So a multicast is signed, at 2.8 ms a second
for 59 peers. libsodium has no batch verification. Delayed disclosure of keys, as in TESLA, would be cheaper, but it needs a second
datagram before the deadline and clocks that can be trusted, and it is not one of libsodium's constructions.

A signed multicast has no tag. The signature covers the ciphertext, so a tag would only repeat it, for 4% of the peers.

## Certificates on the air, or a list

I began with a certificate in each greeting, and worked out the bytes before building it. A first greeting cannot have a pairwise
tag, because the receiver's key is not yet known. With a certificate and a signature it grows from 65 bytes to about 210. Greetings
are the one thing that arrives unasked. When 200 devices join 60, each would get about 16 kB of them in five seconds, against a
margin of 5.6 kB. By multicast, every newcomer would make everyone repeat a certificate.

A signed list of all members costs no byte on the air and no round trip, and it leaves the tuned exchange of grants as it was. A
revocation needs a file to reach every device in either design, so the list serves for that too. Its costs are 3.4 MB on disk and
1.4 MB of memory for 40,000 devices, 17 ms to check, and that a new id is unknown until the list arrives. Spare ids answer the last.
A network of many millions would need the certificates.

Certifying 40,000 takes 0.7 s of CPU and 4 s with their files. The first datagram to a new peer takes 73 us, so a cold start of 40
processes spends 0.11 s in all. On two cores half of them had a fix after 9 s, as on 32.

## Rolling without a lost message

The first design named the generation in each datagram. But each already carries its sender's second, and that can pick the
generation at both ends. Devices whose clocks differ by 3 s then lose nothing. Old keys lapse by the receiver's clock, or a thief could
use them for ever under old stamps.

A shared key of the earlier kind is simply an operator's key that every device holds. So old setups go on working without a second
protocol, and devices can move to their own keys one at a time.

## Freshness without a clock

The link used to refuse a datagram stamped over 6 s from its own time. Assistance may now be wrong by any amount, and such a device
needs its peers most. So only counters and the echo of the receiver's session decide, and the counters of forgotten senders are kept.
The stamp matters only for datagrams that waited through a pause. What is lost is that an outsider can replay a silent member's old
multicasts, which have no echo. Their grids name old epochs.

## Forgers

A member can still lie under its own id. The `forge` event does that in the rig, which opens, alters and reseals the datagrams, so no
device code knows of it. A forged message is as long as the true one, or the forger would break its own budget and be counted for
that. The first five trials broke no bound, but five of 30 sending well-formed noise left 7% of fixes good, and the aimed search
broke the bound at a forger itself within minutes.

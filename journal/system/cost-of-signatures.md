# The cost of signatures

A device checks one Ed25519 signature for each multicast message. With 57 peers that is 5 ms a second, a quarter of all its work outside the signal path. **The first two passes did not lower it.** The third took [Crypto++](#crypto) and [tags](tags.md).

## Fewer checks

57 checks of 88 µs are the whole 5 ms, so none is wasted. A beacon from a peer whose messages come is not checked, and nor is a datagram of another group. A message that is late for its epoch still brings ranges that the next one uses.

## Faster libraries

One verification of 260 bytes, by Debian 12's packages, on one Xeon core. Each is the best of 15 rounds of 100.

| libsodium 1.0.18 | BoringSSL (Android 13) | libdecaf 1.0.2 | Crypto++ 8.7 | Nettle 3.8 | OpenSSL 3.0, by `openssl speed` |
|---|---|---|---|---|---|
| 88 µs | 86 | 82 | 66 | 178 | 200 |

Crypto++ would save 1.3 ms. It was not taken: it is a second cryptographic library, and would first have to be shown to refuse all that libsodium does, such as keys of small order.
A trial with a table for each peer's key saved 3.8 ms, but was curve arithmetic of our own.

## Other protocols

| Design | Check | Why not |
|---|---|---|
| One key for the group | 1 µs | Any member could speak as any other |
| A tag for each receiver, under the pair's key | 1 µs | 57 tags of 8 bytes replace 64 bytes, so a message of 296 becomes 690, and the link carries under half of the peers |
| Keys disclosed later (TESLA) | 2 µs | The key may leave only when the message can no longer be on its way, and then takes 0.3 s itself. The grid would have to end at about 0.55 s. It also rests on clocks, which a repeater moves |
| One-time signatures from hashes | About 10 µs | They take hundreds of bytes |
| Each device checks a sample, and reports forgeries | A share | The forged grid has been used by then |

The times in this table are estimates.

## The plan

1. **Batch verification** keeps the wire and the keys, and is known to cost about half for 64 signatures. A step reads 10 to 25 messages, so it would save about 2 ms. It needs a kept library that has it, such as ed25519-dalek, which is Rust. Its rule for points of small order must be the single check's, and a failed batch must fall back to single checks within the poll's limit.
2. **Move the checks out of the answers' way.** They cost good fixes only between 0.9 and 1.25 s. Check only those grids before the answer that it needs, and the rest after the deadline. The grids must be chosen by their place in the draw, and nothing unchecked may change any state.

## A second look

| Try | Result |
|---|---|
| libsodium 1.0.22, from conda-forge | 105 µs, where 1.0.18 took 96 in the same minute |
| A table for each peer's key, by libdecaf's own `precomputed_scalarmul` | Two products of 30 µs and a decoding of 7, against 96. That is no better than Crypto++, and the equation would be ours |
| A smaller pool | [It costs good fixes](crowds-beyond-the-link.md#the-pools-size) where ranging has no timestamps |
| Checking one beacon in 12 s of a neighbour that is far from a place, for one in 1.7 s | Kept. It bounds what the wider calls of a small pool can cost. A hall of 160 with 64 places made 73 checks a second, start included. Its gain was not measured by itself |

Debian 12 has no library with batch verification. A message that is [sent twice](crowds-beyond-the-link.md#lossy-links-a-second-copy) is checked once, and a [pip](../position/silence.md) not at all.
**A message still costs one check, so the 3.3 ms of the metro's lines stand.**

## Crypto++

One check of 260 bytes under 64 keys in turn, on a Zen 5 core, by Debian 12's packages. Each is the median of 31 alternating rounds.

| libsodium | Crypto++ | wolfSSL | Schnorr, by libsecp256k1 | ECDSA P-256, by OpenSSL | RSA-2048 with exponent 3, by OpenSSL |
|---|---|---|---|---|---|
| 51 µs | 41 | 57 | 41 | 57 | 6 |

Only the first three keep the wire. With 16 real daemons of each kind in one hall of 48, **Crypto++ took all cryptography from 3.06 to 2.61 ms a second.** A start takes 2.5 ms longer, to load it.

It is laxer than libsodium in two ways that matter, and each has a test. It takes a key of small order, so libsodium checks a key's signatures until one has passed. And it takes a scalar that is not reduced, which libsodium's own reduction now shows.

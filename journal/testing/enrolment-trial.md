# A trial of enrolment from its manual

The tester did not write the code, and read only `docs/keys.md` and `--help`. It ran the commands as an operator and as a phone, and then up to six hand-started daemons on loopback, by lists and by multicast.
They played recordings at 33 to 38 dB-Hz. Each step asked whose grids each device's fixes had used, and what its status said. Each history ran once, and those with findings again after the mends.

## What held

| Promise | Trial |
|---|---|
| A revocation spreads | Given to one device, it had reached the three others within 4 s, and later a rider with yesterday's files. |
| It is final | An empty data folder beside old files, or an old key folder beside the data, brought no one back. Nor did a damaged ledger. With both lost, the device pooled with the revoked until a third came, as the manual says. |
| Kills | 40 runs of `enrol` under a kill at random gave 498 riders one id each. 47 killed runs of `delegate` and 40 of `revoke` finished when run again. |
| Two services on one folder | 600 answers, and no id twice. |
| Limits | A third id for an account, an exhausted range, a signer's role, and ranges that hold a listed id or another role were refused by name. |
| Restores | A folder without its ledger refused each command until `reconcile`, which also merged two ledgers that had forked. |
| 2a8cfd6a | Its folder took `delegate`. Its daemon went on pooling with listed devices beside riders, and a device could go back to it. |
| A phone's files | The answer had 6 kB beside 10 listed ids, and beside 40,000. |
| Bad input | Cut, foreign and empty answers, a line of 30 MB, and some 20 wrong options each had a clear error. |

## What it found

| Finding | Outcome |
|---|---|
| After a lost service folder, or with a second folder for one range, two riders got the same id without a warning. | Mended: such a service needs the earlier `granted`. |
| `delegate` overwrote a rider's key in the folder that it was given. | Mended. |
| `accept` replaced a phone's ledger with an older one. | Mended. A service that is given an old ledger still renews a revoked id. |
| An honest rider said that it obeyed the revocation of a stolen enrolment key, and went on fixing from the thief's riders. | Mended. |
| A rider whose card had expired reported nothing, while no one used its grids. | Mended. It still reads its neighbours' multicasts. |
| With a host clock 40 days behind, a starting device used cards that were 10 days over in its first fixes. | Open. It stopped within 20 s. |
| A revoked rider's status blames the access point or the keys. | A known issue. |
| Deleting both copies of the ledger, though not the records, let an old ledger bring a revoked rider back. | The manual now says where those revocations are kept. |

## Not tried

The C interface, guests among riders, a roll that comes into force, a full disk, and a theft whose `--from` leaves earlier cards valid, which takes more than a day.

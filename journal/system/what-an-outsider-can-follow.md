# What an outsider can follow

## The problem

A datagram began with its sender's permanent id, its group's address was that id, and notices and questions carried it too. Anyone with a Wi-Fi card could follow a rider for years, whatever became of the MAC address.

## The sender

| Option | Outcome |
|---|---|
| No id, and try each peer's key | 70 tries for a unicast, and 40,000 signatures for a stranger's beacon. Not built. |
| Encrypt the id alone | Session and counter would still link all of a process's datagrams. Not built. |
| Veil under the operator's public key | Works across all rolls, but that key is in the member list, which may travel by any channel. Used only for notices and questions, whose ends may share nothing else. |
| Veil the whole preamble under the group key, with the proof as nonce | Chosen. It costs one check byte. |

Two things followed. A signature can be tried against the list's public keys, so it now covers a secret too. And a peer whose list has other keys for a roll can no longer be named, so during
the ten minutes of grace any unreadable datagram keeps the old keys in use towards all that have not shown the new ones. A forgery could do that before.

## The group

| Option | Outcome |
|---|---|
| An alias for each generation | Constant for months. |
| By the listener's clock | Locks out wrong clocks again. |
| Drawn for each session, and told in beacons | A restart would lose all listeners until they next hear a beacon, which takes tens of seconds in a crowd. |
| By the sender's clock, which the listener knows from any stamp | Chosen. It takes no byte, and outlasts a restart. A large step of the sender's clock costs the wait for its next beacon. |

All aliases change on the quarter hour, because a lone change is trivially matched. Listeners then hold twice their groups for 50 s. The daemon opens a further socket whenever the kernel refuses a membership, and a test joins 512.
A hash into IPv4's 18 bits would give each listener in a crowd of 2,000 about one unwanted sender, so the alias is a permutation.

Cells keep their addresses, and so show 7 bits of a device for good. A listener without a clock that knows no one must find them, and we saw no way to change them that it could follow and an outsider could not.

## 200 daemons on a bridge

`bench/host/daemon/crowd.py 200 --seconds 52`, once for each family, on four shared cores, with beacons on group 0 and before the roll call. No daemon has signal, and aliases change at 17 s.

| | All list all 199 | Messages a second at the end: least, median | Unsent or unauthentic |
|---|---|---|---|
| IPv4 | 40 s | 109, 112 | 0 |
| IPv6 | 45 s | 105, 110 | 0 |

Without the signal's time, a device takes no message until others have found it, since no one cites its multicasts before. Half of them waited about 17 s.

Most of the earlier runs failed, each for a reason in the rig or the machine:

| What we saw | First guess | Cause |
|---|---|---|
| Daemons lost most neighbours after 6 s, at 08e03ce5 too | The silent radio | The bridge floods for its first 10 s, in which IGMPv2 hosts suppress each other's reports. |
| All stalled at 10 s | The kernel's lock on memberships | [A check of the time](../bugs/wire-time-check-on-a-silent-radio.md). |
| 35 messages a second | Full receive buffers | All wanted four cores at one instant, and late devices send nothing. Spreading their clocks gave 112. |
| IPv6 spent 95% of the CPU in the kernel | The querier's second query | The bridge floods MLDv2 reports, and MLDv1 leaves, to all 200 ports. |

The last is no artefact alone. Each device sent about five reports a second while the crowd formed, beside one or two datagrams, and no budget counts them. The passing runs have a bridge that floods none, so they say nothing of a Wi-Fi network that does.

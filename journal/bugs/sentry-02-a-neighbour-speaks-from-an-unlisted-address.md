# Two kinds of a dead first address still cut a device off

**Found by:** the tester `sentry`, a model. The tester `latecomer`, a model, showed the second for a guest.

**How it showed:** Three of eight receivers had no peers throughout. Two were listed at one link-local address behind a dead interface, and then behind the live one. The third was listed at a dead address and a live one, and spoke from a third, as under IPv6 privacy addresses. Such a guest gave no line in 63 s.

**Cause:** `AddressBook::note_source` ignored the interface, and so chose the first match. With no match it went back to the first address, and a neighbour that is heard is never probed.

**Fix:** The interface that it spoke on counts. A neighbour with several addresses is answered at the source of its newest authentic datagram, even if the list lacks it. The port must be a listed one, since another is a relay's. Once it falls silent, the listed addresses are tried again. A neighbour with one address always gets its datagrams there.

**Test:** `AddressBook.KeepsTheInterface…` and `AddressBook.AnswersANeighbour…`. In the testers' scripts all eight receivers have seven peers, and the guest has eight hosts.

**Cost:** An outsider whose copy of a datagram comes before the original can draw that neighbour's datagrams until its next one. That was already so for neighbours that beacons list.

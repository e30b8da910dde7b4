# A wire that can change

## The problem

The version was inside the nonce, so a peer of another release looked like a forger and the status said `wrong_key`. Fields had fixed places, so every addition broke the whole network.
`votes` held a shortlist, a provisional grid or a request, told apart by a first byte. The time vote and three requests were inside the logged grid, and the vote had already grown by
hiding fields in "a bit edge of no length". Bulletins, anchors and guests all need new things on the wire.

## The design

A clear byte gives the version and the type. Typed sections follow the terms, and a reader skips unknown ones. Roles are in the member list. Bulk data is a type of its own.
`docs/formats.md` has the bytes.

| Choice | Options | Why |
|---|---|---|
| Framing | A byte each for type and length, or half a byte each with an escape, as CoAP has | Counted, not run: a usual unicast grows from 237 to 243 bytes with halves, and by one more for each short section with whole bytes. |
| Terms | A section, or fixed fields | Every datagram has them, and greetings already break thin budgets. New terms can come as sections. |
| What makes a message | A flag, or any known section | A later greeting with an unknown section must not count as a message without a grid, which the census reads as evidence. |
| Where a role lives | The key file, the datagram or the list | Listeners need it, also for a listed device that they never hear, and only the list reaches them. The section is vital, and absent while all are receivers, so older folders stay as they are. The device's record keeps roles, or `reconcile` would turn a guest into a witness. |
| Bulk data | A queue and a share for future bulletins, or only what notices use | Only the second can be tested. Before, 192 copies of a notice used up a step's verifications ahead of the grids. Notices still reserve 2% of the budget, so on the sending side they yield only to a full window. |
| Naming another version | By the first byte; by one preamble; by two of one session | Noise has another version 15 times in 16, and passes the veil once in 512. With two, 60,000 datagrams of noise and of another network named no one. The same rule names releases before 0.3.0, whose preamble was clear. A daemon of 08e03ce5 was named within 4 s. |

## What it costs and keeps

Eight devices on one seed gave the same 177 fixes before and after, at a peak load of 41.2 kbit/s against 40.5. A full link has about 2.5% fewer places, by count of bytes.
`seal_bench` seals a unicast in 1.2 us and opens it in 1.3, veil included. Greetings grew by two bytes, which [broke a thin link's budget](../bugs/wire-heals-repeat-their-burst.md).

Grids of format 4 still decode, and three fixes of a run by 08e03ce5 replayed to the digit. Fixes of b367a66 and earlier did not replay before this either, since the alignment's format had changed.

## What went wrong

- "Give the wire a version, typed sections, roles and a veiled sender" (5deafa5c) stopped any pooled device that sent a provisional grid. Such a grid has the part `?` in the log, which the encoder refuses.
  The link's tests all passed, since none sent one, and the whole run that showed it was read only after the commit was on main. e0431154 mended it.
- Tests in a network namespace seemed to pass in 50 ms. Their inner process had inherited GoogleTest's sharding and ran nothing. The fixture now requires that it ran one test.

# An outsider recognised a device by one repeated datagram

**Found by:** the tester `crowd`, a model.

**How it showed:** A challenge that was sealed for a rider was sent to six new addresses three hours later. Only that rider answered, 6 times of 6.

**Cause:** An old datagram is answered, since its sender's clock may be wrong. Only its receiver can open a unicast. Likewise a device alone left its own old beacon unanswered, and a guest's host alone answered its request.

**Fix:** On a public network, a device with no answer to an old datagram sends a decoy. It is veiled like an answer and has its length, and leaves when that would. A parcel from a receiver that has not been heard is dropped.

**Test:** `Replayed.*` compare the time and length of every answer, for single datagrams, pairs and bursts.

**Cost:** Answers to undated datagrams have 3 bytes more. Decoys take at most a twentieth of the budget, and a flood past that shows the true answer again. A repeated question about key notices, or a guest's parcel, is still answered only by its receiver.

**What failed:** Never answering an undated unicast locks out two devices whose clocks differ. The first decoys left at once, while a lone device's first true answer waits a second; the test showed that.

## Floods, and guests' parcels

**Fix:** True answers to undated datagrams now take the decoys' allowance, so both run out together. A guest's parcel is taken only once that guest has made a request that is no replay.

**Test:** `Replayed.AFlood…`, `Replayed.AGuestsRequestInAFlood…` and `Replayed.AParcel…`.

**Cost:** An outsider that repeats about 20 old datagrams a second, or 2 at 30 kbit/s, keeps a neighbour with a wrong clock from being challenged. It could already use up the radio's budget.
Thirty mock links whose clocks all differ meet in 4 s, as they did before.

**Still open:** A question about notices draws an answer only from its teller (`Replayed.OpenAQuestion…`). It has no date, and its asker may share no key with the teller, so a replay has the bytes of a sound question.
A decoy would have to be a notice to the whole group, from every device that hears a question. A question that echoes the notice's salt would end it, but daemons of ef1c6463 send none, and would never learn of a revocation.

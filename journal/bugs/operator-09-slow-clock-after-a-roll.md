# After a roll, a device with a slow clock was kept out

**Found by:** the tester `operator`, a model.

**How it showed:** A device with the latest keys and a clock 15 minutes slow gave no fix, since it could not get the time from its
peers.

**Cause:** It sealed its challenges under the generation of its own stamp, which its peers had retired.

**Fix:** A unicast goes under the new keys if the peer's latest datagram did. What retires is the generation that opens a
datagram, whichever its stamp suggests.

**Test:** `LinkKeys.AClockFromBeforeTheRollKeepsNoOneOutWhoHasTheKeys`.

**Cost:** While a list has two generations, a forged datagram is tried under both. Not measured.

**Tried:** Its multicasts stay under the old keys until it knows the time. Following one peer there would let a fast clock cut it
off from all who lack the list.

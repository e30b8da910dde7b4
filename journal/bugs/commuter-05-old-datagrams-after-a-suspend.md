# After a suspend, datagrams as old as the sleep were accepted

**Found by** the tester `commuter`, a model.

**How it showed.** A device slept for 30 s, and then accepted six datagrams that had been sent 32 s before. After a pause of the same length it refused all. No wrong fix was shown.

**Cause.** The replay guard dates a datagram by the count of the samples, which stands still in a suspend. So do challenges, citations and the tokens of ranging requests.
For up to a second after the wake, the assistance's time is still that of before the sleep too.

**Fix.** `LinkTime` carries the time slept, by which the guard and the citations age what they hold. No stamp passes as recent until an assistance from after the wake has come.
Open ranging requests are dropped.

**Test.** `LinkReplay.WhatWasHeldBackOverASuspendIsRefusedAndTheLinkGoesOn`.

**Cost.** A challenge that is sent to a peer before its first datagram after the wake may have to be sent again.

## What else ages by the count

- **Ranges.** After a sleep of 60 s, the ranges from before it still bounded a pair's geometry to 21 m. The neighbourhood now starts again after any suspend, as after a restart.
  `Pair.RangesFromBeforeASuspendBoundNothingAfterIt` shows it.
- **A pool's credit.** The own signal's confirmation of a pool, and a crowd's word for it, lapse after a gap on the count. A suspend now ends both. This was found by reading. `OwnPowerTest.ASuspendEnds…` holds the first, and the second has no test.
- **Sound as they were.** Ranges to anchors also age by epochs, the own signal's track counts the signal's time, and a guest forgets its clock.

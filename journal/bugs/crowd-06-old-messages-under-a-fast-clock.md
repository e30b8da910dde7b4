# A fast clock let messages in that were 20 s old

**Found by:** the tester `crowd`, a model.

**How it showed:** The sender's clock was 20 s fast, and the link held its datagrams for as long. Eleven were accepted.

**Cause:** A stamp that is recent by the receiver's clock, and old by the sender's, was taken for a step of the sender's clock. The earlier echo then vouched for it.

**Fix:** Such a stamp ends the echo and the citation, so the sender must prove itself again.

**Test:** `LinkReplay.WhatIsHeldBackForAsLongAsTheSendersClockIsFastStaysOut`.

**Cost:** A sender whose clock steps back by over 6 s loses its messages for a round trip.

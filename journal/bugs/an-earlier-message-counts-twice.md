# An earlier message counts twice

**Seen.** Devices that answered at 0.92 s had 52 grids in place of 62, though all came in time. Up to 39 of them may be wrong, so the bounds grew by a fifth.

**Cause.** `Demand` summed the messages of the last 4.75 s, and of the last 0.75 s. A sender that moved its message more than 0.25 s earlier had six in the first, or two in the second. It asked for
that much room for 12 s, and each link had fewer places.

**Fix.** The sum is limited to the messages of five seconds, however early each came.

**Test.** `Demand.StaysWhenTheMessageMovesToEarlierInItsSecond`.

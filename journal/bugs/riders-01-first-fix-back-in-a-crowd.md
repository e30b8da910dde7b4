# The first fix back in a crowd was 8 times outside its bound

**Found by:** the tester `riders`, a model, which attacked the [new design](../position/rides-that-nothing-shows.md).

**How it showed:** A daemon under a liar had twelve witnesses, left their range for 25 s, and came back while all lists of neighbours were
1.5 s old. Its first covered fix was 396 m off, with a bound of 47 m.

**Cause:** I had closed the hypothesis outside a crowd wherever it would have cost 10 km, to give riders their solo bound on the street.
A list that is 2 s old cannot show that the device is outside a crowd.

**Fix:** The hypothesis stays open again after a crowd, whatever its region costs. The latch's second value is gone, and with it the last use
of the assistance in the track. The stored state drops those numbers, in format 2. Format 1 is still read.

**Test:** `liars/back_in_a_crowd_before_its_list.toml`, and `OwnSignalTest.ARiderWhoLeavesItsCrowdThroughATunnelKeepsAPlaceThatHoldsIt`.

**Cost:** A sound device that has been in a crowd has a bound of up to 10 km when alone, once it has lost its signal for four seconds.
With a constant assistance that also holds until it has walked about 100 m from where witnesses placed it.

**What failed:** Nothing else was run. Probing for the old crowd would prove nothing, since a neighbour is in reach at any loss under 100%.

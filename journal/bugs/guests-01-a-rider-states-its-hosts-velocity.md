# A guest on a ride stated its hosts' velocity

**Found by:** The first run of `Guests.KeepTheirBoundsOnARideThatOnlyRangesShow`. One fix of a guest at 20 m/s gave a walker's velocity. Its position was inside its bound.

**Cause:** A device takes the pool's velocity unless its own signal shows that it has ridden off. A guest has no signal, and ranges leave room for tens of metres.

**Fix:** A guest states no velocity.

**Test:** The same, unchanged. A receiver that has never had a signal is in the same position, and was not tried.

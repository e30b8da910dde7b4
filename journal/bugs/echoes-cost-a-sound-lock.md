# Echoes on three satellites cost a strong device its lock

**Found by:** `open/timely_by_chance_other_seed`, which passed its ceiling. One device stated 8 km for the last 15 s.

**Cause:** echoes 14 dB over the direct path carried more peaks out of their slices than may be wrong, so the device refused its fixes. It also took those epochs for ones without signal, and after four it gave up its reference.
The two seconds of searching then left room for a jump, for good. At 33e5f69e the same refusal had lasted three epochs.

**Fix:** the fix is still refused. But if at least five satellites agree for each unexplained peak, the solution goes on steering.

**Cost:** that run has 963 covered fixes, where it had 979. We did not trace the difference.

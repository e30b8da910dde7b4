# One peer kept the own signal from steering

**Found by:** the regression `late_links_widen_the_bound`, on its other seed.

**How it showed:** A weak device with no witness gave `unconfirmed` for a second.

**Cause:** Its own grid proved the lock, but had no bound in that second. Alone, it would have said `bound_too_wide` and steered by that solution. One peer's grid had come, and a pool of which all could be wrong counts as unconfirmed and does not steer.

**Fix:** With under three witnesses, and a signal that is not displaced, the device then leaves the pool out. That second still has no fix.

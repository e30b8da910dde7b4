# One peer kept the own signal from steering

**Found by:** the regression `late_links_widen_the_bound`, on its other seed.

**How it showed:** A weak device with no witness gave `unconfirmed` for a second.

**Cause:** Its own grid proved the lock, but had no bound in that second. Alone, it would have said `bound_too_wide` and steered by that solution. One peer's grid had come, and a pool of which all could be wrong counts as unconfirmed and does not steer.

**Fix:** Once it has found that it has under three witnesses, and unless its signal is displaced, the device then leaves the pool out. That second still has no fix.
A first version asked for the own grid to prove the lock, which a lone device does not ask either, and `late_unicasts` met the other case.

# By beacons, a device claimed a count that it cannot know

**Found by:** the project's own aimed searches, in about one run of twenty.

**How it showed:** All whom a device heard were under a liar whose move was too small for its own signal to show. Its bounds held, but the audit found `wrong_peers` and `true_hypothesis` false.

**Cause:** Once the own signal had confirmed the pool to 35 m, the device claimed that at most a fifth were wrong. A confirmation limits how far they are wrong, and not how many.
The bound did not rest on that claim, since it always covers the region that the own signal confirms.

**Fix:** The claims now say what the bound rests on. With a sound signal that is `checked_pool`, which must hold however many peers are wrong. The count is claimed only for a moved signal, where the bound does rest on it.
No fix or bound changes.

**Test:** `unheard/liars_move_too_little_to_show`.

**Cost:** By beacons, the audit holds the count against the truth only for spoofed devices. It still checks `crowd` and `hidden`, from which the count follows, for all.

**What is left:** A device that is spoofed together with all whom it hears still makes a false claim: `BeaconList.Open…`. That is the README's row of eleven spoofed devices.

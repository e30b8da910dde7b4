# Riders under a faint repeater had fixes outside their bounds

**Found by:** the tester `inspector`, a model.

**How it showed:** Eight devices at 19 to 23 dB-Hz, with GPS alone, multicast and two satellites at 28 dB-Hz, began an abrupt ride at 20 m/s. A second later a repeater of 6 dB covered them. The bound was mostly 11 km, but fell to about 160 m for 1 to 4 s at a time, and one fix was 680 m off. Real daemons broke bounds in 4 of 10 runs on correlator outputs, and in neither of two on samples. In virtual time, 6 of 29 variants of that seed did, and none of 36 other seeds. The scenario has 5 violations, and had 13 in 0.2.0.

**Cause:** In those epochs the claim of wrong peers fell from five to one, and the bound rested on a track that had followed the repeater. The watch took a neighbour with faint power out of the five, and a rider that looks at its own velocity
reads a repeater's signal as faint. That was read from the rules, and not traced epoch by epoch.

**Fix:** [The test of one epoch](../position/repeater-test.md) replaced the watch. No power clears a neighbour.

**Test:** `shared_repeaters/riders_under_a_faint_repeater`, which was an expected failure. Its worst error is now 0.08 of its bound. In `canopy sweep --near` on seeds 41000 to 41039, 7,428 covered fixes had no violation and no false claim.

**Cost:** See that entry.

# Following peers took a device off its own carrier

**How it showed:** As a refused fix in [sweep 5000](seeds-worse-than-alone.md#a-pools-wrong-rate), and in cold starts with offset tuners, where up to a third of the crowd lost its signal in one epoch.

**Cause:** A device that followed its peers' reference took their clock rate and kept its tuner's offset. If that rate differed by over 25 Hz, its own signal left the block.

**Fix:** If the own signal shows on its main lobe, the offset takes up the change, and the carrier stays. A signal that has just fallen to a sidelobe's power does not count, so a true step of the oscillator is still followed.
To keep the own rate instead would have lost the peers' grids.

**Tests:** `FollowedRate.*`. The first fails without the fix. Seed 5000 was not run again.

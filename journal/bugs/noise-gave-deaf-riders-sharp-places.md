# Noise gave deaf riders sharp places

**Found by:** `regressions/shared_repeaters/riders_never_find_the_repeater`, once a change to the link had redrawn its noise.

**How it showed:** In one second, seven devices claimed at most 6 wrong peers and had cleared 7. The worst error was 0.29 of its bound.

**Cause:** Riders under a repeater never found its signal, so their grids held noise about their own references. Seven of those gave places with deviations of 22 to 34 m, which count as sharp, and lay on the layout. Their levels were infinite.

**Fix:** A sharp place clears nobody if its level is infinite and its grid shows no signal at two deviations. That takes out five of the seven.

**Test:** That regression, on its own seed. No hunt was aimed at the mend.

**Left:** A grid with a trace of signal, of 3 to 5 Hz, can still pass. It has little weight in a pool.

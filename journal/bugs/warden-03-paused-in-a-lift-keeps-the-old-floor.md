# A daemon that was paused in a lift disowned its right barometer

**Found by:** the tester `warden`, a model.

**How it showed:** A daemon was stopped for 16 s while its rider went up 60 m. It then named the lobby for up to 18 s, and no floor after that. Paused guests named the lobby for good.

**Cause:** A change of 40 m between two solves counted as a barometer's fault, however far apart they were. And a fix whose height had left the barometer out still counted as referenced.

**Fix:** A step must also be faster than 20 m/s. The reference vouches only for a reading without a correction, and only for a fix that has that height.

**Tests:** `RelativeHeights.ALiftIsBelieved` and `RelativeHeights.TheReferenceVouchesForNeitherAGuessNorALeap`.

**Cost:** A fault that begins in a pause passes for a ride, which [caused another bug](clerk-04-pressure-wave-in-a-pause.md). A barometer that has stepped and stays wrong names no floor. [The table of the whole fix](pilot-04-a-correction-outlives-its-reason.md) has the measured cost.

# `acquire` listed GPS satellites that were leaks of a QZSS signal

**Found by:** the tester `inputs`, a model.

**How it showed:** Under a QZSS signal of 48 dB-Hz, 2 of 30 lists had the absent G25 at about 30 dB-Hz.

**Cause:** Leaks were only dropped beside a strong satellite that had been searched for.

**Fix:** A leak has power at every code phase, whoever causes it. A GPS peak under 40 dB-Hz must have 100 times the mean excess of the other phases at its own Doppler, or 5 times that of the ten highest.

**Test:** `SnapshotCommands.AStrongSatelliteThatIsNotSearchedForMakesNoGhosts`.

**Cost:** A true satellite about 18 dB under such a signal, and on one of its Doppler lines, is dropped, as it already was under a GPS satellite.

**What failed:** A factor of 16, from the codes' 9 dB between the worst phase and the mean, left one ghost of the two. They had 15 and 21 times the mean, since only leaks that noise has raised are found. True satellites of three skies had 74 or more. A factor of 32 passed the reproducer, but the new test had passed without any fix. With noises that do make ghosts in ef1c6463, eight had up to 44 times the mean, and at most 3.8 times the next ten peaks, where the faintest satellites had 6. Searching the 49 codes of QZSS and SBAS would more than double the search, and miss any that are added.

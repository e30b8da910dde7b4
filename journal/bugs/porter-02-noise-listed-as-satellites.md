# Fixes listed satellites that had no signal

**Found by:** the tester `porter`, a model.

**How it showed:** Under a sky with 140 degrees blocked, 27 to 37 of about 450 fixes of eight daemons listed a satellite that no device could hear, and one listed three.

**Cause:** A peak is read from 2.5 deviations, which noise reaches in about one image of ten. Faint peaks were tested only together, so real ones vouched for the noise.

**Fix:** The senders' levels already show a hidden satellite, since they fall to their floor within a few epochs. One with under half of a typical level needs 5.5 deviations.
The tester's script now has none in 451 fixes.

**Test:** `Fusion.FaintSatellitesDoNotVouchForTheNoiseOfHiddenOnes`.

**Cost:** Three devices at 10 to 15 dB-Hz with GPS alone under half a sky went from 107 fixes to 50, since noise had made up the count of their satellites. Three venues of eight devices had
458, 148 and 386 fixes, and have 451, 151 and 394.

**What failed:** In one virtual run a hidden satellite was still listed for one epoch, at 5.7 to 6.2 deviations, beside signals of 30 to 35 dB-Hz. That is likely their cross-correlation. A limit
that grows with the strongest peaks would drop every indoor satellite beside three at a window, so it was not taken.

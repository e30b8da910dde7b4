# Without GPS, a velocity ran away by 10 m/s

**Found by** `canopy hunt --systems pilots`, seeds 108, 111 and 117. No bound broke.

**Cause.** Only the imaginary part of a pilot's turn is sent. That reads at most 7 Hz, and has the wrong sign from 25 Hz on. GPS had always corrected it. Without GPS, a velocity that was a few metres a second off
was pushed further, towards the next zero at 50 Hz.

**Fix.** In a grid without GPS, a pilot whose quarters clearly show over 8 Hz sends the part that gives that offset, up to about 20 Hz. Under four seeds of one scenario, 20 of 808 fixes of walkers and standers had stated over 5 m/s. None now states over 2.4.

**Test.** `PilotDoppler.KeepsItsSignAcrossTheMainLobeInAGridWithoutGps`. The hunted ride was tried as a test first, and soon passed without the fix.

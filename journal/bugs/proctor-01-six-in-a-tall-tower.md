# Six strong devices in a tall tower state 10 km

**Found by:** the tester `proctor`, a model, in the last check of the promises.

**How it showed:** Six devices at 29 to 34 dB-Hz stood on 58 floors, with no fault. Over half of their fixes stated 10.5 km. Alone they state 75 m, and ef1c6463 stated 55 m.

**Cause:** Not traced. Five may stand apart in height, and a narrow tower probably never shows its shape to the test for a repeater.

**Fix:** None was tried. **It is open.**

**Test:** The expected failure `Open.SixStrongDevicesInATallTower…`.

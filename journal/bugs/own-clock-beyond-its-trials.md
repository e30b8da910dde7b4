# Among split skies, a device lost a true time and took on a tuner's offset that it did not have

**How it showed.** `lever_with_split_skies` with GPS alone gave 15 fixes against a floor of 20. Its ranging has no timestamps, and three of its four devices see three satellites each.

**Cause.** Such peers each centre their slices on their own clock. Where they see different satellites, the differences of those clocks pass for a height, here of 275 to 1,100 m, and the pool's clock makes up for it.
A device reads its own clock and time at the pool's place, but tried clocks only around zero: within 150 m for the clock, and 200 m for the time.

- One device read -150 m three times, where the pool had -179, -267 and -332 m. Equal errors look like a code that runs from its carrier, so it took on an offset of 787 Hz and lost its signal.
- Its time took up the rest of the shift, as -0.25 ± 0.03 s, which put a true time in doubt for 12 s.
- Another device's own signal, at 40 dB-Hz, read as -1.7 deviations, and a search replaced its reference.

**Fix.** If the pool's clock lies beyond the trials, they are centred on it. Any other solution is read as before. `Fusion.TheOwnClockAndTimeAreReadAtAPlaceFarAboveOrBelowTheReference` fails without that.

| Fixes | The failing run | Its world, with 24 ranging deviations from 1.77 to 2.23 m: sum (worst) | Seeds 1 to 12 | Seeds 1 to 36 |
|---|---|---|---|---|
| Before | 15 | 654 (7) | 702 | 1,858 |
| **Trials centred on the pool's clock** | 24 | 733 (22) | 691 | 1,847 |
| Four ranges never overrule the barometer | 43 | 710 (11) | 700 | 1,854 |
| Both | 30 | 700 (22) | 689 | 1,845 |
| The layout's error counted in the own time's deviation | 23 | not run | 704 | not run |

The fix removes the worst runs of this world, and gains nothing on other seeds, where the case is rare: 11 clocks at the end of their trials in 36 runs, and now none.
The last row passed the floor by chance, since the false doubt was still there. The time from the ephemeris's bits was suspected first, and was not at fault.

**What remains.** Such a solution still steers the reference. A find on three satellites can still replace a reference that holds the signal, and put the time in doubt. Three or four Doppler shifts can still give a false ride.

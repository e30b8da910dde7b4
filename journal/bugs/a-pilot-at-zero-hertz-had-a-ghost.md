# A pilot near 0 Hz had a ghost in the narrow band

**Seen.** At 2.048 Msps, a pilot whose replica was within about 100 Hz of zero read 0.1 to 0.2 above the noise floor, at any code phase. That is a signal of 12 to 15 dB-Hz. It was found while measuring weak satellites over thousands of blocks.

**Cause.** A lane's sum starts from half of its rows' total, and halving rounds up. No code multiplies that offset, so it is a carrier at 0 Hz which every replica sees. The wide band's filter negates random lanes, which turns it into a little noise.
We had taken that for a cure of the filter's own rounding, and left it out of the narrow band, whose filter is exact. The test of the floor at 0 Hz had only GPS in the wide band.

**Fix.** The narrow band's rows are negated in the same way, for 270 more operations a frame. No release had the bug.

**Test.** `LanesFloor.APilotWithNoDopplerShiftInEitherBand`, which fails in the narrow band without the fix.

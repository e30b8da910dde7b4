# After a step of the oscillator, a strong device states Doppler shifts that are 20 to 100 Hz off

**Found by:** `Velocity.IsNotMadeUpByAStepOfTheOscillatorThatTheAssistanceHides`, once [the whole window](../signal/whole-window.md) had changed its noise. The 99th percentile of the Doppler error was 15 Hz, and it allows 8.
The bug was older: without that change the same run had 99 Hz at the 99.9th percentile.

**A wrong guess:** that a coarse search replaced a good frequency. A trace showed that the search was right, and that the next solution steered the frequency 40 to 49 Hz away.

**Cause:** A new find has the code's phase but not yet the edge of the bits. Where a bit changes in the middle of most blocks, the product of a block's halves is reversed, and its phase reads as 50 Hz.

**Fix:** Only one of the three products of a block's quarters holds that change. Where their sum is clear and the halves' product has under half of its due size along it, the slice takes its phase from the quarters.

**A first fix that only passed the test.** It used the existing test of the quarters, whose variance includes the signal. A straddled sum reaches only 2.5 to 4.7 of those deviations however strong it is, and 4.5 were asked.
The percentile fell to 6 Hz, and one device was still 100 Hz off. The sum is now held against the noise alone.

**Figures:** On seeds 1 to 4, the fixes with a shift over 15 Hz off fell from 11 to 2. Those two are of one device whose search of the quarters took the step for a ride of 20 m/s. It stated no velocity, and that is not mended.

**Tests:** That test, unchanged, and `Slice.ReadsTheDopplerShiftOfBlocksThatStraddleChangingBits`.

**Measured again at 182d96dd,** on the same 64 devices. After a step of 0.25 ppm, none lacks a velocity, and one fix has a shift 15 Hz off. A step of 0.11 ppm is worse than was known. In the first whole window after it,
46 devices have a shift 10 to 49 Hz off, and about half of the 64 state no velocity. The test of that step counts from the second window, and so passes.

## The small step

**Cause:** That window is 173 Hz off, and the signal shows on its third sidelobe. Each satellite's halves then read a frequency that means nothing. The fix added those residuals to the shifts, with the velocity and the climb that had been fitted to them.

**Fix:** A sum with under half of its expected power, or with straying carriers, adds no residuals. A velocity that straying carriers give, and that is not stated, is left out of the shifts too. Nothing but the shifts changes.

**Test:** `Doppler.ShiftsAreTrueInTheWindowAfter…` was the expected failure, with 30 Hz against 8. On three seeds of 16 devices, the fixes with a shift over 10 Hz off fell from 73 to 2 before the climb was left out.

**What failed:** Going by the fit's misfit alone. At a sidelobe's power the residuals fit their own large variances.

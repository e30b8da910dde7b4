# One faded second let a find overrule the time

**Found by** the regression `reflection_fakes_a_subframe` on its second seed, once a new order of the search's guesses had redrawn its noise.

**How it showed.** A lone device with four sound satellites and a reflection had the right time for 30 s. It then moved to a time 6 s ahead, lost the time, and gave no more lines. It gave no false fix.

**Cause.** The five peaks fit that time, so the search found it in every second. `Tracker::try_found` refuses such a find while the own signal is clear at the known time, but it looked only at the present epoch. One epoch in which the carrier did not count as seen was enough.

**Fix.** The signal counts if it was clear in any of the last three epochs, and solutions still steer the reference. A true step of the clock that leaves a solution is followed up to two epochs later.

**Tests.** That regression, and `OwnLock.ASignalThatWasClearCountsForTwoMoreEpochs`.

# A fast slew of the clock passed for a wrong `--rate`, or for lost samples

**Found by** the tester `device`, a model, by reading.

**How it showed.** chrony corrects a clock by running it up to 8% slow or fast, and `CLOCK_MONOTONIC` follows. In a test of the arrival clock, a slow clock ended the daemon
within 6 s with "samples arrive faster than real time". A fast one made it skip frames that had never been lost. No real clock was slewed.

**Cause.** The samples' arrivals were held against `CLOCK_MONOTONIC` alone.

**Fix.** The daemon also reads how far that clock has moved from `CLOCK_MONOTONIC_RAW`. A gain or a delay that the slew explains only moves the samples' origin.

**Test.** `ArrivalClock.ASlewOfTheHostsClockIsNeitherAWrongRateNorALoss`.

**Cost.** During a slew, a true loss of up to 4 s of the slew's rate moves the origin and is not reported. The device then finds it as a silent loss.

**Set aside.** Placing the samples on the raw clock alone. Some virtual machines have a raw clock that is off by a percent, which the time service corrects for good.

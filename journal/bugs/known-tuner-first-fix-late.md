# A tuner that was 1 kHz off delayed the first fix, or prevented it

**Found by** the fault inputs of the round's list of known bugs, as a first fix 6 s late with GPS alone.

**How it showed.** At the daemon's default limits it was worse. Of 32 lone devices at 33 to 38 dB-Hz, 14 had no fix in 30 s, where with an exact tuner nearly all have one after 8 s.

**Cause.** Under a limit of 2 ppm, a find gives the whole frequency to the oscillator. The code then runs off at 190 m/s. A second look at the find measures that, but only
finds over 9 deviations got one, and a quick round's score is compressed to about 8. A first solution also ended the second looks, and the signal was gone
before the three epochs that the clock's model needs to see the drift.

**Fix.** Where the tuner may be off, every find of a quick round gets two second looks, and their drift counts even if the epoch gave a solution.

**Test.** `StartWithGpsAlone.ATunerThatIsOffByAKilohertzCostsNoTime`.

**Measured.** Mean first fix of 32 devices in 30 s, with none counted as 30 s:

| Case | Before | Second looks alone | Both |
|---|---|---|---|
| GPS, 1 kHz, 33 to 38 dB-Hz, alone | 22.8 s | 12.8 s | 8.4 s |
| The same in clusters of eight | 20.0 s | | 8.7 s |
| GPS, 1 kHz, 24 to 28 dB-Hz, 0.5 ppm | 16.4 s | 16.4 s | 10.6 s |
| GPS and BeiDou, within 1.2 kHz, 40 to 45 dB-Hz | 7.1 s | 6.2 s | 4.8 s |
| GPS, an exact tuner | 8.2 s | 8.2 s | 8.2 s |
| GPS, within 220 Hz, riding at 40 m/s | 8.2 s | 8.2 s | 8.4 s |

**What failed.** Second looks at the finds of deep rounds changed nothing, and a third look gained nothing.

**A smaller offset under harsh echoes.** One rider of `slow_start_in_a_vehicle` had a tuner 180 Hz off, and its clock erred by 35 m in every epoch for 15 s. The drift was held against
the solution's whole deviation, most of which cancels between epochs, so it never counted and the pilots slid off their peaks. Where the tuner may be off, four drifts that agree
now count by their own scatter (`ClockModel.ASteadyDriftShowsTheTunerThoughEachSolutionIsVague`). That changed no first fix of 224 devices with exact tuners.
Taking the deviation over the count, as for errors that telescope, still missed that rider.

# Handing a find to a crowd whose tuners are off

**The problem.** With timestamps, one find gives every peer its place, clock and clock rate, but not its tuner's offset. In `life/station` the first find came after 3 or 4 s, and good fixes after 13 to 15.
We printed each device's state in each epoch, and found four causes.

1. Followers searched their carriers in half a window, and summed those searches only behind a leader that knew the time.
2. A follower that took a new rate from its peers kept its offset, which moved it off the carrier that it had just found. In one epoch, 34 devices with their own signal fell to 20.
3. A search measures one frequency, the sum of the oscillator's error and the tuner's offset. Only the code's drift parts them, and two epochs leave that 100 to 300 Hz wrong. Each finder's followers inherited its error.
   Grids whose rates differ by over 32 Hz are not summed, so 35 devices formed pools of 3 to 16.
4. A follower steered only by a solution that enough peers confirmed, and peers take no place from a grid that only follows. So they waited for each other.

**What we built.**

- `CarrierSearch` has three named states, in place of five flags. It sums whole windows behind any leader. The products of a block's quarters give the power at any frequency, so one window at 18 dB-Hz gives the offset within 6 Hz.
  Its range now passes the tuner's limit by 300 Hz. Before, a tuner near its limit could not be found behind a leader with such an error.
- A carrier on which the own signal shows stays where it is. The offset takes up any change of the rate.
- For its first 14 solutions, a device takes the median of the rates that the grids with signal imply.
- In that time the crowd takes up the code's drift in steps of 24 Hz, so that a device which lags by a step stays in the pool.
- In that time the own signal steers the offset with a high gain, since each change of the rate leaks into the pooled carrier.
- A follower whose own signal is clear steers at once, and its grid says that it has found the signal.

**What each gains.** Thirty-six devices at 11 to 16 dB-Hz start cold at the daemon's defaults. Six skies of 26 s, correlator signal. All rows have the new search, the kept carrier and the last item.

| Median rate | Steps of 24 Hz | Own steering | Fixes within 75 m | Epoch in which most had one |
|---|---|---|---|---|
| | | | 2,237 | 13, 13, 14, 14, 21, 22 |
| Yes | Yes | | 2,457 | 14, 14, 14, 16, 18, 20 |
| Yes | | Yes | 2,531 | 12, 14, 14, 14, 15, 18 |
| Yes | Yes | Yes (chosen) | 2,813 | 12, 12, 14, 15, 17, 17 |

The last item alone took one sky of `life/station` from 10 s to 9, and left another at 10. The new search and the kept carrier landed beside the new cold search, and were not measured by themselves.

**Wrong guesses.** We expected the agreed rate to be enough. Without own steering it took one sky of `life/weak-start` from 15 s to 24: the pool held together, but its members sat 10 to 20 Hz off their carriers, where pilots show nothing.

**Not built.**

- Summing a clear grid whatever its rate. The pooled Doppler shift would then say nothing of the own oscillator, and the ride's test rests on that.
- Scanning the 300 ms of samples that the correlator still holds, to find the tuner an epoch sooner. Nineteen newcomers had their own signal after 4.3 epochs on average, a fix after 4.6 and a good one after 7.9. The tuner was no longer what they waited for.

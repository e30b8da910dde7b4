# Starting without GPS, and leaving a sidelobe

## Problem

`canopyd --systems E,C` searched for ever on a strong signal. The device asked its correlator whether it had GPS, which every correlator has, and
not its navigation data. With that mended, the search of pilots still covered only 300 m, and needed 250 s for one pass over the daemon's default
limits of 3 km, 0.2 s and 2 ppm. The simulator's narrow assistance had hidden both.

## What was tried

A block that is correlated at a wrong phase of the secondary code keeps its power, spread over 250 Hz for Galileo and 100 Hz for BeiDou. A *sweep*
therefore needs only the 4 or 10 milliseconds of a primary code, in wide steps of frequency. The table gives the second of the first fix for three
lone devices at 40 to 45 dB-Hz under each of two skies, with Galileo and BeiDou, on correlator signal.

| Design | First fix, s | What was wrong |
|---|---|---|
| A sweep of one block, then the old search around its find | 9, 10, 20, 22, and two never | One block reached 6 deviations, which noise does too |
| Five blocks | 11, 12, 15, and three never | The old search's lattice left the reference on side peaks |
| The same, centred on each peak's centroid | 9, 11, 12, 17, 22, and one never | One block fits many phases of the secondary code, and 17 Hz of error turns the next test's products negative |
| A sweep, then one epoch that tries every frequency and millisecond at known code phases (kept) | 6 to 12, in all six | |

The last design also replaced the old search's trial of neighbouring frequencies.

## What remains

Galileo alone gave no fix under any of four built-in skies, which show seven satellites. Its secondary code repeats every 100 ms, and their motion gives the time
to only 45 ms. Assistance may be wrong by any amount, so it cannot choose. Galileo's page sync would, but the correlator has no data channel. BeiDou alone starts, and is then
often refused: nine residuals seldom give the odds that rule out side peaks. A direct look at the side peaks would mend that for strong signals.

## A Doppler sidelobe held strong devices

One strong device among deaf neighbours got its time 12 s later than alone. We took the neighbours for the cause. Over six seeds, lone devices were as slow: up to 46 s, and 22 s since.
With a tuner's offset, a deep round finds a sidelobe of the strong signal. Such a find was searched for its carrier only above 11 deviations, and six satellites gave 7.
Any clear find that gives no fix within two epochs is now searched. To search every find at once cost weak clusters their rounds, since their faint finds are often noise.

Steering a strong device by its own grid alone, where ranging gives no clocks, gave 1,678 fixes against 1,658 over those seeds. It was not kept.

## A slip inside a snapshot

Six lost samples give every satellite two peaks 440 m apart, and a fit to some of each was 361 m off with a bound of 234 m. Comparing each satellite's power between
the halves would refuse snapshots that merely fade. A slip moves all satellites alike, so the strongest are searched for in the first and last thirds, and two that agree on a jump refuse
the snapshot. In 140 slips of 1 to 2,000 samples, at ten places and two noise levels, no fix passed a quarter of its bound.

# Snapshots with three systems

## Problem

`acquire` and `solve` knew only GPS. The Oxford walk had 14.6 m at the median and 40 m at 95%, and the goal was 9 and 24.
[snapshots.md](snapshots.md) had shown that the error is noise, so the gain had to come from more signal.

## Why not the device's pilots

The device sums a pilot coherently, and so must know the time to the millisecond. A snapshot does not, and in 12 ms it
cannot spare Galileo's data channel, which is half of the power. So a snapshot correlates both channels in pieces that end
at each start of the code, and sums each symbol by itself. The pieces come from the device's own chip filter and inner
loop. With the filter of a plain chip the same code reads GPS in the whole band, and that replaced the separate pass over
its sidelobes.

| Walk | Fixed | Median | 95% | Time |
|---|---|---|---|---|
| GPS, before | 295 | 14.6 m | 40 m of fixes | 3.5 s |
| GPS, the new reader | 292 | 15.2 m | 46 m | 1.2 s |
| GPS, with weak peaks' weights corrected | 291 | 14.3 m | 46 m | 1.2 s |
| GPS and BeiDou | 296 | 9.9 m | 32 m | 2.0 s |
| All three | 301 | 6.3 m | 16 m | 2.4 s |

The second row failed the test's 15 m. A weak peak's power is the best of many cells, so its weight was too high, and it
now loses 3 units first. I found that by trying weights on this walk, so the third row is not an independent result. Three
systems gave 6.4 m without it. As a check elsewhere, 1,200 snapshots of 60 generated recordings gave 997 fixes, the worst
at 0.41 of its bound. Half of those had echoes at the envelope's limit, and there the confidence is too high: fixes that
claimed 0.69 were right 46% of the time, and those that claimed 0.92, 92%.

With GPS and BeiDou the walk first had fewer fixes than with GPS alone, 273, because several systems must allow for two wrong
satellites and four more do not always pay for that. Such a snapshot now falls back to GPS.

## The search

BeiDou has 10,230 chips, 63 codes and 50 Hz bins. The steps that made it bearable, at 6 s of CPU for 60 ms:

- The spectrum is cut to 3.28 MHz, which makes a period 32,768 points and lets the project's own transform do the work.
- Only a third of the snapshot is searched. Its best cell is then measured on all of it, with both channels, and must pass the
  threshold of the whole search. That is a valid test however the cell was picked.
- The GPS satellites found first narrow the oscillator's range.
- A sign flip inside a period is tried as a second code, whose lines lie half a bin higher.

On the one-bit snapshot this found only 6 of 11 listed satellites, and the next 18 peaks were of absent ones, all at zero
Doppler. Those samples are real, so there the noise has one phase and its peaks have twice the power. They had taken the place
of the true peaks. With that factor, and Galileo's data channel in the search of a short snapshot, it finds 10. The last has
28 units of power where the highest peaks of noise have 28, so no honest threshold admits it.

## Wrong answers

- **A comb of spurs passed for satellites at 32 dB-Hz.** Its 121 lines are more than the jammer filter's 8, and they repeat
  from block to block, so the tail of a sum over blocks is far longer than noise's. Lines are now cut out of the whole
  snapshot's spectrum. A comb too weak for that makes many peaks alike, so a GPS peak must also lead every other code phase by
  half. Cutting lines also cut those of a satellite at 55 dB-Hz, which then read 50, so a strong one's power is taken from
  before the cut.
- **At 80 m/s the Dopplers were up to 400 Hz off.** The search covered 220 Hz and found a sidelobe, whose code phase is
  right. A wider search would only move that limit. Each GPS peak is now climbed over the whole kilohertz that the code leaves
  open, and the fitted velocity aims the next snapshot.
- **Unfiltered chips at 2.046 Msps gave 61 m at a confidence of 0.66.** Such samples do not say where an edge lies between
  two of them. Widening every such rate would have hurt the walk, whose 4.092 Msps is filtered. But unfiltered code phases all
  read as the middle between two samples, so their likelihood decides.

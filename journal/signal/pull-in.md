# Following a hit before trying it

**Problem.** A [wide search](wide-search.md) has so many cells that a faint signal is seldom the best beyond doubt. A threshold that keeps noise out loses the signal.
And a true hit is coarse: its carrier, bit edge and tuner's offset were often too far off for a trial to give a fix.

**Decision.** The threshold is low, and each round hands on its best cells. A *pull-in* follows each through the next seconds.
It judges the hit on that fresh signal alone, where few cells compete, and fits what the search left coarse.

- **It confirms at 6 deviations.** Of about 4,000 hits in noise the median reached 2.5, and the best 5.4. That was too near the first choice of 5.6.
- **It is accurate enough for a trial.** After 3 s at 15 dB-Hz the rms errors are 48 m, 2.6 Hz of carrier, 43 Hz of tuner and 1.5 ms of bit edge. From a poor guess it found 26 of 40 such signals.
- **Other satellites must show too.** Any three true peaks line up at some false place.

A find only sets the reference. Every fix is still measured and tested afresh.

## What did not work

| Tried | What happened | In its place |
|---|---|---|
| Giving a find to the peers at once | Its carrier was not yet split into the clock's rate and the tuner's offset, and followers took the wrong rate | It waits one epoch |
| Letting a pull-in overrule every thin solution | Devices under half a sky lost their starts | It overrules only a place that holds under 65% of its own power |
| Ending the search once peers have a fix | Faint crowds with offset tuners [stalled](../bugs/search-03-faint-crowd-with-offset-tuners.md) | A device searches while its own signal does not show |

## How far it was tested

A hunt of 7 scenarios and 9,068 fixes had no violation and no false claim. That is a small sample.
In scenarios with dozens of moves and bad assistances it showed Doppler errors of 104 Hz at the 95th percentile, and a stated confidence of 96.7% that was met in 85.6%.
Neither was traced, or compared with the old search.

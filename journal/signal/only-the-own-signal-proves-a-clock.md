# Only the own signal proves a clock

**The problem.** In `life/stragglers`, devices with distances alone waited 38 s at the median, and some said `locked` for minutes without a fix.

**The trace.** Without clocks from ranging, the peers' grids give a fix wherever the own clock is. A find was taken as proven once the own slices reached 3 deviations at that fix, at the best of 75 clocks.

- A find whose code ran from its carrier at 150 m/s showed for one epoch, and was proven. So was noise now and then, since the average that held a lock carried over from the last trial.
- A proven reference is kept for 20 s without signal, and its rate became the centre of three searches in four. So the device searched around its mistake, and found it again.

**The design.** `OwnLock` holds all that the own signal says of a reference, and its evidence starts afresh with each.

- A sequential test decides whether the own signal is at the clock: 1.2 deviations for noise against 3.2.
- A reference is remembered, or kept for 20 s, only once it has had the time. Only the right clock and carrier give that.
- A lock that gives no time in 40 s is dropped. The next gets twice as long, so that a signal which needs minutes still gets them. This is a last resort, and we saw it act only in its test.

The search at the peers' place, and the measurement of the code's drift before a trial, came with the new cold search on the same day. Together they took the waits over 16 skies to 11.5 s at the median and 13 s at 90%. We did not measure this change without them.
The longest of 256 waits was 35 s, of which 31 s passed before any find.

**Where a newcomer's seconds go,** as the mean of 28 shoppers in one sky of `life/mall`:

| Hears peers | Has a find | Has the time | First fix | First good fix |
|---|---|---|---|---|
| 2.2 | 4.4 | 6.1 | 6.8 | 12.1 |

We blamed the last five seconds on the young layout. They were the census, which let every peer that a newcomer had heard be wrong.

**Faint devices.** Thirty devices at 10 to 13 dB-Hz restart beside two strong peers. They find their signal in 3 to 10 s, and the rest of the wait is the time.

| Change | Median wait | Over 30 s | None in 40 s |
|---|---|---|---|
| None | 17 s | 6 | 3 |
| Search the pilots in each of 36 epochs, and not 12 | 16 s | 5 | 1 |
| That, with a memory of 0.95 for 0.85 | 16 s | 5 | 1 |
| 36 epochs, and every reading of the own carrier counts for its share (chosen) | 16 s | 2 | 0 |
| That, with the longer memory | 16 s | 3 | 1 |

The sample is small. At exactly 10 dB-Hz the wait still passes 30 s, and that test stays an expected failure. The own carrier wanders by 10 Hz, and pilots need it within 4.

**Not built.** Confirmed peers that name the same epoch could rule out the other periods of BeiDou's code. The pilots led the time by only 0.3 s on average, which is not worth another way to establish it.

# A deadline that rests on evidence

## Problem

Three faults made a stated deadline later than the true one. Each rested on an assumption that nothing checked.

| Fault | Assumption | Seen |
|---|---|---|
| A restarted device took its clock from its peers | Its ranging radio stamps on the samples' oscillator | 937 fixes up to 15 ms late after 74 minutes, and growing |
| 25 steps back of 2.7 ms | After 60 s, or past twice the assistance's limit, the device has seen a step | A line at 250.5 ms |
| A pipe 30, 60 and 100 ms behind the antenna | A sample is taken when it arrives | Stated deadlines of 268, 298 and 338 ms |

The first was not about restarts. A device that follows its peers never looks for its own signal, so the check that compares its own grid
with its timestamps never ran. Its position was right, since it came from the peers' grids, and only the latency showed the drift.

## The ranging radio's crystal

| Option | Why it was or was not taken |
|---|---|
| Bracket each timestamp between the request and the result | It bounds the offset outright. But results need not answer a request, and a real radio's delay would pass for an offset. Not built |
| Widen the range of the time until the own signal shows | A deaf device with a sound radio would lose its fixes after some hours. Not built |
| Hold the clock's rate against the assistance, and take the possible drift off the deadline | Kept |

A clock whose rate the oscillator cannot have gives no line, unless the own signal shows it. After three epochs the timestamps count as
distances, and the device searches for its own clock. In the scenario that failed, two of 24 devices then need 12 s for a fix and not 3, and the
latency stays at 180.0 ms. A crystal within 0.76 ppm of the limit passes, because a tuner's offset looks alike. Its drift since the start still comes off the deadline.
What such a crystal had drifted before the process started does not: that is 3 ms for each hour since it was set, at most.

## Steps of the oscillator

The host's rule had five constants and a notion of youth, each added for one failure. One statement replaces them: the device
says when the signal last showed its time, and the host takes off every step back since then, of any size and for any time. Counting
whole seconds from the last safe deadline keeps a device that has allowed for a step from paying twice.

A process's first line used to be `missed`, since the host had nothing to hold it against. That went too, and a restart is a second shorter.
The range of the time also grows by the clock's whole possible error of rate in an epoch that no solution steered. It had grown by the assistance's
limit alone, even while a trial ran at a false frequency. The audit's deadline of 1.6 ms late may have had this cause or the first; it was not traced.

## Late samples

Only the wall clock can show the delay of a pipe, and only within its own limit. We weighed four defaults.

| Default | Why it was or was not taken |
|---|---|
| Assume 60 ms | It is the same fault with another number |
| Trust the kernel's estimate of the wall clock's error | Simple time clients set that estimate to zero |
| Require the delay as an option | Every documented command would stop working |
| Bound the delay by the wall clock plus `--time-limit-s` | Kept |

With the default limit of 0.2 s and 100 ms of delay, the device answers 0.3 s early on its own clock. Alone it still gives its fixes. Among peers
it loses their latest signal, and the status says so. A wall clock that puts samples before their own time bounds nothing, and every epoch is then `missed`.

## The bit edge is no limit

With GPS alone, the pooled bit edge narrowed the time's limit from 12 ms to about 2. The check of claims found it false twice in one hunt:
once by noise past three deviations, and once by 10 ms after a ride, perhaps because a carrier 50 Hz off makes the middle of a bit look like its edge.
More deviations would mend only the first, so the narrowing is gone. On four skies of a station with GPS alone, the median bound went from 51.8 to 54.5 m
and the good-fix rate from 99.8 to 99.5%. A test of this epoch's own half-bit products could win that back.

## A certain time that was 40 ms off

An independent hunt found a lone strong device that gave two fixes 40 ms wrong, with no fault. The search over BeiDou's secondary code took the products of
neighbouring blocks to have a mean of zero at a wrong time. But neighbouring blocks share one chip of that code, which gives a mean of up to a sixth of a block's power.
The test of a held time already took that off, and the search did not. In a weak signal noise hides it. In a strong one, three epochs of it were over half of certainty. The search
takes it off too, which costs a tenth of the true peak.

**Since [one keeper of time](one-keeper-of-time.md):** The delay of live samples must now be stated, and results that echo their requests bracket the timestamps.

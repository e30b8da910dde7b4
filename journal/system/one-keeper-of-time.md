# One keeper of time

## Problem

Five classes adjusted the time or the deadline, each by rules that had been added for one bug. Five rows of the known issues came from their guesses.

| Class | Guessed |
|---|---|
| `EpochGuard` | The delay of live samples, from the wall clock. Late samples under a slow clock look just like prompt ones |
| `HostClock`, `SuspendGuard` | Each counted on from a last safe deadline of its own |
| `Sequencer` | Which deadlines were vague: 30 ms to 1 s earlier than the last, for 60 epochs, or over 5 s past |
| `StampOffset` | How far peers' timestamps were off, from a limit and two signs |

## Design

The delay is stated, or the daemon does not start. Everything else is an interval: the device's of GPS time against the count, the host's of the count against `CLOCK_BOOTTIME`,
and each vote's of the sender's timestamps. `TimeKeeper` adds the first two, intersects the sum with the last deadline counted on, and states both ends. Its header has the algorithm.

| Change | What it gains by itself |
|---|---|
| A stated delay | `DeviceBehindARadio`'s false deadline ends, and so does the client's rule for deadlines that a wrong wall clock had moved |
| The doubt on the wire | The client loses no first fix, at a first start or a restart. `missed` can come up to the doubt, less 30 ms and at most 0.5 s, after the earliest deadline, but never late after a fix |
| The old interval stands against a later one | Samples that grow 0.4 to 0.9 s later than stated give `samples_late`. Without it, stating the delay would have been less safe under overload than guessing it |
| One interval in a vote | A peer's known lead delays the answer until the window has ended. A slow wall clock no longer hides timestamps that are 0.1 s behind |
| Hidden losses add up against the host's clock | Not enough by itself: see [the bug](../bugs/track-19-hidden-steps-add-up.md) |

## Options that were set aside

All on paper, except where a number is given.

| Option | Why not |
|---|---|
| A default delay | It is the same fault with another number |
| The keeper inside the device | `OutputSink` speaks in counts, and a suspend can fall between the device and the socket, so the host needs it anyway |
| A suspend as a plain step of the count | The device dates its evidence 6 s back, so each wake would cost 6 to 12 s more. And `CLOCK_BOOTTIME` may measure a sleep only to a second, so nothing can be intersected across one |
| Always count on from the promptest samples | It is true under any growth of the delay, but a growth within the stated limit would then cost every fix, unless the device were told to hurry |
| The client always waits for the latest deadline | gpsd would hold a dead fix for up to 0.5 s longer. So the epoch after a fix is not awaited, and the device keeps that deadline |
| Let the assistance narrow a peer's interval, as before | A wall clock that is wrong by as much then hides the offset. The cost is that a faint device answers earlier by whatever its peers overstate their delay |

## The simulation, and what it found

`LiveHosts` runs the real feed, shared memory, keeper, device, correlator and sequencer on simulated clocks, at about 50 times real time. A seed draws buffers of 2 to 64 ms, a delay of up to 0.2 s,
and losses, bursts, pauses, suspends, slews and steps of the wall clock. It found four faults within 200 seeds:

| Fault | Cause | Age |
|---|---|---|
| No fix for good after a fast slew and a loss | The origin lags a fast slew by seconds, so a fix's interval ended too early, and later samples seemed late | New |
| A deadline 3 ms late | A clock that is slewed 3.6% slow goes on losing until the deadline | Old |
| A deadline 22 ms late | A step back of the wall clock passed for jitter, and cancelled the allowance for a step that the clock had followed. It would have cancelled a short suspend's too | Old |
| No line for over 40 s after a suspend, with GPS alone | The signal was found again 1.4 s off. Few satellites stayed in their slices, so their motion showed that too vaguely to move the clock. It now counts after 12 epochs in which the assistance agrees, and fixes returned after 23 s | Old |

"Old" is read from the code, since the earlier release cannot run this simulation.

A tester, a model, found one more on real daemons: the first lines stated a doubt of 73 years, from the origin that holds the count at zero before the first sample.

A slew that begins after a deadline has been stated cannot be allowed for. At chrony's fastest that is 8% of the 40 to 70 ms that are left.

## Cost

| Scenario, seeds 88101 to 88103 | Good fixes before | After |
|---|---|---|
| `station` | 99.94, 99.94, 99.97% | The same |
| `deep` | 99.14, 99.52, 99.58% | 99.14, 99.45, 99.58% |

These are virtual runs on correlator signal, without a violation. `src/` lost 918 lines and gained 788. The estimate had been a net loss of 600: but most of `timing` reads the signal and is no guess,
`ArrivalClock` is still needed to find losses, and the intervals' upper ends are new.

# Only the signal establishes the time

## Problem

A device believed assistance that claimed 50 ms or better. With `--time` one second early and a limit of 0.02 s, it gave fixes
730 m off, under the wrong epochs. After 200 ms of samples were silently lost it stayed 100 m off. Restarted with its wall clock
10 s back, it answered epochs twice and reused grid ids. With vaguer assistance it did wait for a subframe, but that confirmation
expired after 12 s, and `cheap-clocks` spent a quarter of its seconds "finding the time".

All runs below are virtual, on the correlator signal, unless they name the daemon.

## Options for the first fix

| Option | Why not, or its price |
|---|---|
| Believe the assistance, and free the time in the solution | The position is then right, but the epoch and the deadline are not. The satellites' motion gives the time only to 20 to 110 ms (one deviation, at 5 to 10 dB-Hz), where the deadline has 70 ms to spare. |
| Believe it, unless the satellites' motion refutes it | Errors of 100 to 300 ms pass, for the same reason. |
| Always wait for the signal (kept) | With GPS alone a station starts after 8 s and not 3. |

We did not build the first two: the deviations, which the solver reports, rule them out. Three things win the time back. Pilots start
a station in 4 s. Word parity starts a strong GPS signal in 3 s, though only in the three subframes whose words differ between
satellites. A newcomer takes its confirmed peers' time at once, and has its first fix in the same epoch as before.

## Silence, and grids without a name

A `no_fix` under a wrong epoch is as bad as a fix: it is answered again after a restart, or it runs ahead and the client then drops
every true line. So there are no lines before the time is known.

Grids were harder, since a weak cluster must pool them to find the time at all. We thought of a random `part` for each
run. But two parts of one epoch must cover disjoint signal, and two runs cannot promise that. The slices now travel without an id, in
the field that carries cold-start candidates, and steer but never enter a fix. At first they were not logged either, which
the [audit](../testing/audit.md#provisional-grids) judged to break the second promise.

## A step of the assistance

The old code took every step of the assistance's time for a step of the oscillator, and followed it. `bad_assist.time_s` looks
exactly the same. The range of the time now covers both, and the signal decides. We expected a long silence. With three systems a
step of 0.1 s or 100 s costs one or two fixes, and with GPS alone three to five.

The exception is a front end that loses samples each second. Equal steps in a row are followed, which keeps the bit edges. At 4 ms
a second GPS alone then goes on fixing, and at 20 ms it stops.

## Voting on a subframe

Each device votes for its best time. The first weight was its margin over the second best, as before. At 5 to 10 dB-Hz the margins of
sixty devices added up to 30 to 50, most of it for wrong times, where the true time needs a lead of 20.

A vote that is right with probability p, among 41 bits, is 40 p / (1 − p) times likelier for that bit than for any other. With the
logarithm of that as the weight, the same votes add up to about 150.

| Seconds to the first fix, `abyss`, GPS alone, skies 1 to 6 | |
|---|---|
| bd4a0de, believing the assistance | 5, 9, 10, 4, 15, 12 |
| Margins (53e02b4 to e51f5ab) | 9, 26, 30, 14, 20, over 40 |
| Likelihood ratios (fcabcda) | 8, 20, 18, 14, 8, 16 |

The last row also has a second mend. On the sixth sky the cluster had split into two groups 20 ms apart, and each waited for
the other.

The stall in `cheap-clocks` went with the timer: a confirmation now stands until evidence speaks against it. Its availability on the shipped
sky rose from 73% to 99.7%.

## Pilots

We expected to need long coherent sums and a vote with many candidates. Neither was so.

**Products, not sums.** The products of each block with the two before it have the same deflection as the power of 100 ms sums, by our
arithmetic: 1.4 against 1.3 for a device at 7.5 dB-Hz. They bear four times the frequency error. For Galileo, two lags also take in every
pair of its five blocks, so the products cancel at a wrong time.

**Proposing is cheap, so it need not be sure.** A device proposes one time, in 17 bits. The cluster moves to the most popular, and the
ordinary window of the next epoch tests that one time with fresh signal. `abyss` starts in 7 to 16 s over eight skies, and half a sky in
4 to 5 s over twelve.

**Power is no proof.** We first meant to take pilots in the joint image as the confirmation. But at a time that is wrong by 10 or 20 ms,
BeiDou's primary code still matches and the blocks keep half their power. That is the commonest error, as GPS bit edges allow it.
The signs that the secondary code leaves are random, but the same on every device, so pooling would not average them away. Each vote
therefore takes off the most that they could add.

**A train broke the lock.** At 2 m/s² each satellite's carrier went its own way, the in-phase products fell, and the time was in doubt for 3 s.
A second test now takes the size of each satellite's sum, and the reference follows the acceleration. No fix is lost.

## What the hunt found

**One subframe is not always enough.** Among repeated clock steps, a line came 355 ms after its window. The run did not repeat after other
changes, so the cause is inferred. If a loss of signal hides the known bits, other bits can fit by chance, and in the almanac all satellites send the
same ones: five matches on ten satellites looked like 33 in the logarithm. The first journal on this subject had met the same flaw across devices. Shared bits now
count once. A subframe that contradicts both the oscillator and the assistance only widens the range, and a second must agree. With GPS alone and
wrong assistance, that moves the first fix from 8 s to 14.

**Lines exactly 600 ms late,** in 3 of 17 seeds, all with ranging that gives no clocks. Word parity gives the time within a word, and the
satellites' motion was to rule out the rest. But the solution came from the peers' grids, each on its own time, and so vouched for any time at all. The
same mistake let a false find pass for a lock, and kept a third of newcomers silent. Time and lock now come from the own slices. The next 57 scenarios of that hunt passed.

| Ranging without clocks, good-fix rate of the last 30 s of a minute | Before | After |
|---|---|---|
| 30 devices, 0.6 of them replaced each minute | 65% | 94% |
| 40 devices at 10 to 15 dB-Hz | 63% | 93% |

**The search outweighed the confirmation.** At 10 to 15 dB-Hz a device's own search had odds of e^40 for the right time, while its test of each epoch
still hovered at 1.5 deviations. The search has both systems, all epochs, and nothing to take off for other devices. It now establishes the time
by itself where it is certain, which also took a station's start from 4 s to 3.

**Off its frequency, a strong pilot fits wrong times.** A wrong secondary code spreads the pilot into lines, 10 Hz apart for Galileo, and one of them then
falls on the replica's frequency. A proposal now needs BeiDou's support where there is any, and counts only after a solution has set the frequency.
That was not enough: a later hunt found a device at 35 dB-Hz certain of a time 160 ms wrong, with BeiDou's support at odds of e^11. An epoch whose GPS
carrier is 12 Hz off no longer enters the search, and BeiDou alone must reach e^20.

**Peers' word through a stale clock.** Deaf devices whose oscillators stepped by 85 ms took their peers' time back, wrong by the same step, and gave late
lines. We had assumed that ranging shows a step within two epochs. But most offsets come through other peers, and their whole milliseconds stayed
old for several seconds. Peers' word now needs an exchange of the device's own since the step.

**The only opinion was a forger's.** Peers' word needed most of those with an opinion. In a cold cluster that was one forger, and lines came 0.8 s late.
It now needs more peers than the envelope lets be wrong.

**An old lock and one lucky epoch.** A weak lock of the pilots takes several epochs to end, and one reading of 3.5 deviations within them cleared a step of
114 ms. After a step or a doubt the whole evidence must now be new.

**A shortcut that we removed.** A step of the assistance by seconds was dismissed at once if the satellites' motion did not follow it. An audit then found grids
logged two seconds early. After a true step of 2 s only the slowest satellites stay in their slices, and four such peaks showed no error at all.

**Jitter stalled it.** On a loaded machine a live daemon once spent 30 s finding the time. We could not repeat that, but reading the code gave a
cause: each step of the assistance threw away the subframe under way, and steps both ways added up in the range. The subframe is now kept, and
a step that comes back cancels.

## Left

With GPS alone and a weak signal, a silent loss of whole bits shows only at the next subframe. The bound covers it until then.

## A subframe does not say which subframe it is

We had counted the time of week among the known bits, and so took two agreeing subframes for proof against any assistance. A scenario with four
satellites, one of them a reflection, showed otherwise: a client's line came 6 s late. Our first guess was that the satellites' motion had dragged
the time, but a trace showed it moving by 0.4 s at most. The cold search had fitted a place and a time to four peaks, which always succeeds, and landed
6 s off. Only a few of the known bits differ between successive subframes, so the rest confirmed that time twice.

A subframe now gives the time only within its period. The held time or the assistance must exclude the neighbouring subframes, or else the motion
of at least five satellites must. A device with fewer has no fix to lose. The scenario is the regression `one_subframe_off`.

## Peers that made a device slower than it is alone

The hunt for lost solo fixes found three causes. Each was traced in one device, on the correlator signal.

**The pooled window cut the time of week short.** Sending by 0.88 s leaves about six fewer known bits than a lone window, and a single device's score
then straddles the threshold. With timestamps the votes add up, but with distances alone each device reads the subframe by itself. It now takes the
lone window in that one epoch of six until it has the time. Of 121 devices at 15 to 20 dB-Hz, 76 had the time after one subframe and 119 after
three, against 57 and 108. Its grid comes too late for peers in that epoch, which is why devices with timestamps do not do this.

**A lock that too few peers supported was dropped,** although the own slices showed it at 10 to 25 deviations. The search then found it again, a
bit early or late, and the time's evidence began afresh. Such a solution now steers. It still gives no fix.

**Peers 8 km away drew a device off its signal.** Ranging gave their distance and no direction, so their word for its place was kilometres wrong,
yet their grids gave a solution there. The device had 10 to 22 fixes of 32 over three seeds. It now keeps a lock that the geometry's error allows, and has all 32.

## Two clocks that left their range

Edge scenarios broke the deadline twice. Both times the device's range of the time did not hold the truth. Each was traced in one device, on the
correlator signal, and is kept under `tests/verify/sweep/regressions/clocks`.

**A reflection chose the word.** Among six satellites, a reflection of 376 m looked like 700 ms of motion, with a deviation of 40 ms. The words' parity
then gave a time exactly 600 ms off, against assistance that was right, and 21 lines came late. Words are now refused when the assistance allows only
another word. To demand the assistance's agreement always was not tried: it would make every device with wrong assistance wait for a subframe.
The refusal has a cost. The motion still draws the clock beyond a subframe's reach, so the device can stay silent while the reflection lasts.
Assistance that is vague enough to allow both words still leaves the choice to the motion.

**Peers gave a clock rate of 5%.** Every device lost 1 ms of samples each second. One device then inherited that rate through its relative clock,
and ran 57 ms off in two epochs while its range stayed under a millisecond wide. An inherited reference whose rate is over 200 ppm is now passed over.

## A word that passes one bit off

The check of claims found a deadline 7 ms late at a strong device's first fixes, with GPS alone and no event. Its time was 20 ms off. Ten words of ten had
passed their parity at the true start, and six of ten at the next bit. Six different words counted as certain, and the later start won.

The rule had taken the chance of a pass at a wrong start for 1 in 64. Five of the six parity checks are shifts of one another, and over 200,000 random words
the chance is 1 in 8 at one bit off and 1 in 32 at two. I first suspected the bit edge, which was exact.

Taking the start with the most passes would have mended this run. It fails where the window's edge cuts the true word and not its neighbour. So each start is
now held against each of the other 29, by the likelihood of the passes and failures at both, with the chance that belongs to their distance. The same search
of parity also feeds `refutes`, which only raises a doubt, and is unchanged.

## A hidden step is not rare

With GPS alone and an assistance good to 2 s, a step of 80 ms under a reflection of 108 m broke a bound by 1.04 times. The same run had stood at 0.89 before
the bit edge narrowed the time's limit, so the narrowing only uncovered it. The bound had dropped `time_step_and_satellite`, whose prior is under its risk unless
the residuals speak for it. Among seven satellites they did so for two epochs, and then the reflection changed.

That prior supposes that a step is soon seen. One that the assistance cannot show lasts until the next subframe. Reverting the narrowing would have passed the run and
left the claim false. Instead the time's limit is never less than the largest step that the assistance hides, unless pilots show the time in every epoch. With the usual
20 ms of assistance that is 3 ms, which costs next to nothing.

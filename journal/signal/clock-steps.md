# Steps of the oscillator that the device does not see

## Problem

Three large sweeps had each failed once on a clock step, and each fix was a new guard. Random timing faults were a poor
way to find the rest: 698 short scenarios, each with several steps, kills and pauses, broke one promise. Scenarios with
only the step that the code was least able to see broke one in 5 of 120, and variations of a close call in at least 7 of
40. All runs are virtual, on the correlator signal.

## Three kinds

| Step | What went wrong | Worst seen |
|---|---|---|
| Whole milliseconds, 40 to 200 | The code phase stays, so the signal does. The satellites move up to 160 m, all at once, and no subset without one satellite is free of that. Even exact assistance shows it up to a second late. | 1.92 times the bound |
| The same, on every device, within vague assistance | Old votes kept the old time certain. The host took the step off deadlines for 10 s, but a newcomer's host had seen no step. | Lines at 342 ms |
| 0.7 µs in mid-window | Each image has two peaks and a flat top. Satellites were read at either end, 150 m apart, with a stated error of 15 m. | 1.13 times the bound |

## Decisions

**The device is not told of steps.** The daemon can see one against the host's clock, and that would have ended the first two
kinds at once. But in a simulated run that clock is the true time, and the world gives a device no second clock. It
serves only deadlines, which clients read on it anyway.

**One rule for deadlines.** The simulation had its own copy, and a clock that ran back where the daemon's stands still.
Both now run `frontend::HostClock`. A step is doubted for 60 s and not 10. That alone would turn a minute of lines into
`missed`, so a deadline is never put earlier than whole seconds counted from the last undoubted one. This took the 5
failures in 120 to 3. Those that remained were first lines of devices that started after the step.

**A step is a fault like a wrong satellite.** The bound also reaches a solution whose time is free to 0.2 s. At the
full 5.45 deviations every fix would pay for a rare fault, so it gets 3.3 until its time is 2 deviations from zero. The first
version stayed at 3.3. Exclusions then took the two fastest satellites, the rest showed 40 ms of a step of 60, and 80
variations reached 0.76. They now reach 0.58. The median good-fix rates of `station` and `station-20` on eight skies did not
move. The worst sky lost 0.3 and 1.1 points.

**A step beside a reflection.** Of 240 scenarios with both at once, 2 still broke the bound and 14 passed 0.7: on some skies one
satellite is the only witness of the time. So each subset without one satellite is also solved with loose time.

| When such a subset counts | Worst of those 14 | `station-20`, good-fix rate on the worst of six skies |
|---|---|---|
| Never | 1.15 | 53.3% |
| If its time is 2 deviations from zero (kept) | 1.15 | 53.3% |
| If 1.5 | 1.15 | 49.5% |
| Always, at 1.5 deviations unless hinted | 0.93 | 8.4% |

The cases that remained had 2 s of doubt in the assistance, which had shown the step, but no more than its wander might.
That change now widens the limit on the time. Its whole size over 14 s gave 0.65, but took `station+far` from a bound of
47 m to 54 m. Half of it, since the last confirmed subframe, gives 0.76 and costs 0.8 m and 0.15 points.
One of 80 variations of that case still reached 1.03: wander had masked half of the step, and two sound satellites were
excluded. The change now counts against the change before it, since wander is smooth, and two exclusions count as a hint.
160 variations then reach 0.68, and `station+far` is back at 46.7 m.

Six skies were too few to show the price of the hinted subsets. On a seventh, with no step at all, they took `station` from
99.6% to 92.1%: with a sound satellite left out, loose time half explains another's excess path. Such a subset must now
also explain more than any one wrong satellite does. A margin in χ² of 2 gives 94.4%, 5 gives 98.8% and 9 gives 99.6%. With 9, the
hardest scenarios of a step beside a reflection reach 0.67.

**The last subframe votes alone.** The old rule asked each device to have looked at each subframe, but looking proved
nothing: in a weak signal one device's bits cannot refute a time, and the pool's votes were mostly history. Now the votes
of the epoch after a subframe hold that subframe only, in the same four bytes. They confirm the time or overturn it
everywhere at once. Only a device that already held that time during the subframe counts it as confirmed, so any
later step is one that its own host sees. With that, a missed subframe is harmless, and the guard that forgot the time
after three quiet epochs is gone. A change of the assistance's time by 4% of its limit in a second now counts as a step,
where it took 15%.

| | Before | After |
|---|---|---|
| 120 scenarios of hidden steps that broke a promise | 5 | 0 |
| Their largest error over bound | 0.98 | under 0.6 |
| Their availability | 45% | 61% |
| `station+far`, good-fix rate, median / worst of 8 | 96.5 / 95.3% | 99.4 / 96.8% |

**A flat top is an error.** The variance already grew with a low curvature, but that had a floor, and no curvature
describes a choice between two peaks. The power two taps from the peak does: 0.31 for one signal, and 0.9 here. Over 0.6 it
adds up to 100 m. On 200 variations the worst ratio fell from 1.13 to 0.54. No figure of `station`, `station-20`, `deep`, `abyss` or
`bad-day` moved on four skies.

That test needs a clear image. With 3 to 10 devices and 15 such steps in each of 300 scenarios, one fix still reached 1.24.
The satellites' shoulders are therefore also summed. The sum alone overlaps with the worst echoes, so it counts only
beside a loss of power, which a second peak always brings. The same scenarios then reach 0.65, and 400 fresh ones 0.86.
No figure of `station`, `station-20`, `deep` or `abyss` moved.

That 0.86 was a real gap. Earlier steps had lowered the expected power, so shoulders of 1.15 came with no loss. With 30 steps
of 0.6 to 0.9 µs in each of 500 scenarios, one reached 1.11. Shoulders over 0.78, less two deviations of noise, now count alone.
That scenario then gives 0.22.

## Left

A newcomer with vague assistance still waits about 9 s, for a subframe of its own. Peers' word would be quicker, but
it is exactly what a step just before the newcomer's start makes wrong.

The device that once sat 55 m off after a step of 48 ms was not reproduced, in 60 variations or in 200 scenarios of
repeated steps. A leap makes devices drop the peers on its other side and place them again, so we take it for a wrong
layout at such a fresh start. That is a guess.

## Two faults that the audit found in the deadline rule

A real-time scenario with steps under vague assistance broke two of the audit's checks. No sweep sees either: one is in the stated
deadline and not the line's arrival, and the other only costs fixes.

- Steps back of 0.9 ms, twice a second, put the stated deadline 5.9 ms past the true one. Each step was under the least that
  counted. The host now keeps its clock of each second for a minute, and takes off the most that it has fallen behind any of them.
- A step of 120 ms before a process's first line left it no deadline to count from, so it was `missed` for the whole 60 s. The first
  fix came at 64 s, where 0.1.0 had 14 s. With vague assistance such a step is now doubted for 15 s, since two subframes then confirm the
  time or stop the device. That gives 20 s.

A second audit then broke that rule with assistance of exactly 50 ms. The device had given lines, but before it knew the time, so
the deadline to count from was 70 ms early, and 7 of 20 devices were `missed` for the minute. The rule is now about youth: of a step in a
process's first 20 s, at most 40 ms comes off after 15 s. That scenario's good-fix rate is 100% again, from 76%. An older device that
has never had signal can still lose the minute.

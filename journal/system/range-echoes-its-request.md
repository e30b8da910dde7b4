# A range echoes its request

## The problem

A range that passes for fresher than it is breaks a rider's bound, and a stamp that lies off the samples makes a deadline false. `request_ranging` had no id, so
`RequestMatch`, `AnswerDates`, `CountOffset` and `RequestBracket` each guessed which request a result answered. Three of them left out turns by lot to break the steady pace.
The dating had grown from 42 lines to 790, a rule for each of a dozen bugs, and the README still had six rows about it. Two were wrong answers. In each, a sound radio gave the same inputs as the faulty one, so no
further rule could help. Only the driver knew the answer.

## The design

A result echoes its request's token, or states its own time. The device drops and counts any other.

- The token is the oscillator's reading at the request. `OpenRequests` checks once, at the device's edge, that it was given out for that peer and has not come back before. Every later part reads it as a time, and keeps no list.
- `StampBracket` intersects the intervals from request to arrival, widened by drift. An empty intersection drops the oldest intervals, which is all that a wrap, a restart or a step needs.
- `StampClock` dates a foreign stamp at the lower end of the intersection, so an error makes a range older and not fresher.

## Options

| Option | Result |
|---|---|
| Guess by lots (commit b367a66) | Up to ten ranges 10 s too fresh from a radio that ranges unasked, and all of them at the device's own pace. One result lost at each wrap. A count of 67 ms pooled after 22 s |
| An opaque counter as the token (on paper) | The survey and the tracker would each need the list of requests again, and a counter repeats after a restart |
| Date every foreign result by its request alone (on paper) | Never too fresh, and the simplest. But a busy radio's ranges are as much too old as it starts late, 300 ms in `Survey.AForeignClockThatStartsSome…`, which allows 100 |
| Take any `sent` without a token for a statement (on paper) | A driver that nobody has upgraded would state its radio's count by accident. A count that leads by its backlog then passes for fresh, so the statement is a flag of its own, `sent_is_local` |
| Let a stated time bound the stamps' offset (on paper) | It would spare a faint device its wait. But a recording whose stamps are 128 ms ahead states just the same, and [made every fix late](../bugs/record-05-offset-timestamps-give-a-wrong-time.md). A statement dates a range, and nothing more |
| The token, with the intersection | Chosen. In `StampClock.*` every result is dated to the nanosecond, under periods from 67 ms to 18 s, backlogs of up to 60 s and restarts. None is lost, and no turn is left out |

## Wrong guesses

- **That the whole intersection serves every use.** A loss of 16 ms of samples does not empty it, so its lower end would stay false for two seconds. The deadline's end therefore comes from the last four results. A date comes only from earlier
  requests, since a later one may have been answered after a wrap.
- **That a result which does not fit the oscillator may as well be dropped until the verdict turns.** The first version did so. A count 88 ms ahead fitted and misfitted by turns, and lost 28 results of 480. Such a result now gives its distance.
- **That stamps which equal their requests must be the oscillator's.** A radio that starts 10 ms late, on a count 10 ms behind, gives the same. They count as exact only if the driver says so too.

## What it costs

Nothing in the shipped scenarios. In virtual runs on correlator signal, every output line is the same before and after the token, byte for byte:

| Good fixes, before and after | Seed 9101 | Seed 9102 |
|---|---|---|
| `station` | 100.00% | 99.94% |
| `deep` | 99.32% | 99.59% |
| `radios/handsets` | 95.89% | 97.64% |

A radio that ranges unasked must give distances with their time, or state that it counts with the samples. That is a break for drivers of b367a66.

## On real daemons

Eight hand-started daemons on live pipes, at 22 to 27 dB-Hz, had a driver of 30 lines of Python. Three radios stamped on the samples' count, one on a count of 67 ms, one gave bare distances, and one gave its results 1.5 s late.
One echoed no token, and one wrote the lines of b367a66. All pooled from their first fix, 2 to 4 s after the start. None of 322 fixes was late or outside its bound. The last two had `ranging_undated` and `sensor_lines_dropped`
in their status, and the others no problem.

## Limits

The date of a foreign stamp rests on the radio starting one exchange in sixteen within 40 ms. One that always waits for longer gets dates that are too old by its shortest wait.
A count that leaps ahead by under [0.1 s](../bugs/known-17-leaping-count.md), while results are at least as late, gets dates that are as much too fresh for two seconds.
